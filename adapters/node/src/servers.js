// The connections to the gateway or to the nodes, and which node serves which slot.

import { slotCount } from "./table.js";

/** @import {CallOptions} from "./request.js" */
/** @import {Args} from "./table.js" */

/** @typedef {{host: string, port: number}} Address */
/** @typedef {[args: Args, options: CallOptions | undefined]} Outgoing */

/**
 * A connection that the library has made. It never sends a part of a round without what came before it.
 * @typedef {object} Link
 * @property {(round: Outgoing[]) => Promise<unknown>[]} send
 * @property {() => boolean} wasSent Whether any of the latest round may have left. None does after drop.
 * @property {(isSilent: boolean) => void} drop Is called after a failure. A node's link is not used again.
 */

/**
 * What the shared logic needs of a library's client. It has either a gateway or a cluster.
 * @typedef {object} Library
 * @property {Link & {another(): Link}} [gateway]
 * @property {{seeds(): Address[], map(address: Address): Address, connect(address: Address): Link}} [cluster]
 * @property {boolean} [isNode] It is the client of one node of its cluster, and leaves walks to that.
 * @property {() => boolean} isClosed
 * @property {(error: Error) => boolean} isReply
 * @property {(error: Error) => boolean} isDeclined Whether the library would not send a command, as its options say.
 * @property {(text: string) => unknown} status Makes a status reply.
 * @property {(text: string) => Error} error Makes an error reply.
 * @property {() => Error} closed Makes the error of a client that is closed.
 * @property {() => Error} aborted
 */

/** A node holds a request for 4 s at most. */
export const silenceLimit = 5000;
/** How long a node may take to give the routes before the next is asked too. */
const routesPatience = 250;

/** @type {(address: Address) => string} */
const nameOf = ({ host, port }) => `${host}:${String(port)}`;

/** The libraries' own routes forget nodes, or wait for silent ones. So these are fetched apart from them. */
export class Servers {
  /** @type {Map<string, Address>} */
  #known = new Map();
  /** @type {Map<string, Link>} */
  #links = new Map();
  /** @type {string[]} */
  #primaries = [];
  /** @type {Promise<void> | undefined} */
  #fetching;

  /** @param {Library} library */
  constructor(library) {
    this.library = library;
  }

  /**
   * Returns the name of a slot's server, or "" for the gateway and while there are no routes.
   * @param {number} slot
   */
  primary(slot) {
    return this.#primaries[slot] ?? "";
  }

  /**
   * Returns a slot's server, or any without a slot, unless that is busy.
   * @type {(slot: number | undefined, busy: Set<string>) => string | undefined}
   */
  idle(slot, busy) {
    const server = this.primary(slot ?? Math.floor(Math.random() * slotCount));
    if (!busy.has(server)) return server;
    return slot === undefined ? this.#primaries.find((other) => !busy.has(other)) : undefined;
  }

  /**
   * Sends a round, and returns a reply or an error for each command.
   * @param {string} server
   * @param {Outgoing[]} round
   * @param {number} patience For how long the server may be silent.
   * @param {() => void} [onPulse] With this the server must meanwhile show that it is alive. It is called each time.
   * @returns {Promise<{replies: unknown[], wasSent: boolean}>}
   */
  exchange(server, round, patience, onPulse) {
    const link = this.#link(server);
    if (!link) {
      const error = this.library.isClosed() ? this.library.closed() : new Error("no node has told where the slots are");
      return Promise.resolve({ replies: round.map(() => error), wasSent: false });
    }
    return new Promise((resolve) => {
      /** @type {unknown[]} */
      const replies = new Array(round.length);
      let [missing, heardAt] = [round.length, performance.now()];
      /** @type {(error: Error, isSilent: boolean) => void} */
      const fail = (error, isSilent) => {
        if (missing === 0) return;
        missing = 0;
        clearTimeout(timer);
        if (this.#links.get(server) === link) this.#links.delete(server);
        link.drop(isSilent);
        resolve({ replies: Array.from(replies, (reply) => (reply === undefined ? error : reply)), wasSent: link.wasSent() });
      };
      const checkSilence = () => {
        if (missing === 0) return;
        const left = heardAt + patience - performance.now();
        if (left <= 0) return fail(new Error(`no reply within ${String(patience)} ms`), true);
        timer = setTimeout(checkSoon, Math.min(left, silenceLimit));
        if (onPulse) void this.#isAlive(server).then((isAlive) => (isAlive ? missing > 0 && onPulse() : fail(new Error("the server is silent"), true)));
      };
      // Replies that came while the program was busy are read first.
      const checkSoon = () => setImmediate(checkSilence);
      let timer = setTimeout(checkSoon, Math.min(patience, silenceLimit));
      for (const [i, promise] of link.send(round).entries()) {
        /** @type {(reply: unknown) => void} */
        const take = (reply) => {
          if (missing === 0) return;
          if (reply instanceof Error && !this.library.isReply(reply)) return fail(reply, false);
          replies[i] = reply;
          if (--missing > 0) return void (heardAt = performance.now());
          clearTimeout(timer);
          resolve({ replies, wasSent: true });
        };
        promise.then(take, take);
      }
    });
  }

  /**
   * Asks on a connection of its own. Any reply will do.
   * @type {(server: string) => Promise<boolean>}
   */
  #isAlive(server) {
    const address = this.#known.get(server);
    const link = address ? this.library.cluster?.connect(address) : this.library.gateway?.another();
    return new Promise((resolve) => {
      /** @type {(isAlive: boolean) => void} */
      const end = (isAlive) => {
        clearTimeout(timer);
        link?.drop(true);
        resolve(isAlive);
      };
      const timer = setTimeout(end, silenceLimit, false);
      link?.send([[["PING"], undefined]])[0]?.then(
        () => end(true),
        (/** @type {Error} */ error) => end(this.library.isReply(error)),
      );
    });
  }

  /** @type {(server: string) => Link | undefined} */
  #link(server) {
    const { gateway, cluster } = this.library;
    const address = this.#known.get(server);
    if (this.library.isClosed()) return undefined;
    if (!cluster || !address) return gateway;
    const link = this.#links.get(server) ?? cluster.connect(address);
    this.#links.set(server, link);
    return link;
  }

  /**
   * Fetches the routes from whichever node gives them first. It does not fail.
   * @param {string} [suspect] Is asked last.
   */
  fetchRoutes(suspect) {
    return (this.#fetching ??= this.#fetch(suspect).finally(() => (this.#fetching = undefined)));
  }

  /** @param {string | undefined} suspect */
  async #fetch(suspect) {
    const { cluster } = this.library;
    if (!cluster) return;
    for (const seed of cluster.seeds()) this.#known.set(nameOf(seed), seed);
    const order = [...this.#known].map(([name, address]) => ({ address, rank: name === suspect ? 1 : Math.random() }));
    for (const { address } of order.sort((a, b) => a.rank - b.rank)) {
      if (this.library.isClosed()) return;
      // A link of its own keeps the question from waiting behind a request that is held.
      const link = cluster.connect(address);
      const [asked] = link.send([[["CLUSTER", "SLOTS"], { bytes: true }]]);
      const patience = this.#primaries.length > 0 ? routesPatience : silenceLimit;
      const answer = new Promise((resolve) => {
        const timers = [setTimeout(resolve, patience, false), setTimeout(() => link.drop(true), silenceLimit)];
        void asked
          ?.then((ranges) => resolve(this.#takeRoutes(ranges)))
          .catch(() => resolve(false))
          .finally(() => {
            timers.forEach(clearTimeout);
            link.drop(false);
          });
      });
      if (await answer) return;
    }
  }

  /** @type {(ranges: unknown) => true} */
  #takeRoutes(ranges) {
    const primaries = /** @type {string[]} */ (new Array(slotCount));
    for (const [first, last, [host, port]] of /** @type {[unknown, unknown, unknown[]][]} */ (ranges)) {
      const told = { host: String(host), port: Number(port) };
      const address = this.library.cluster?.map(told) ?? told;
      this.#known.set(nameOf(address), address);
      primaries.fill(nameOf(address), Number(first), Number(last) + 1);
    }
    this.#primaries = primaries;
    return true;
  }

  close() {
    for (const link of this.#links.values()) link.drop(false);
    this.#links.clear();
  }
}
