// Sends a client's requests in rounds until each has a definite answer.

import { setTimeout as sleep } from "node:timers/promises";
import { followersOfFailures, reach } from "./failures.js";
import { Ids } from "./ids.js";
import { Judge } from "./judge.js";
import { dueLookups, orderLookups } from "./lookups.js";
import { Request } from "./request.js";
import { Servers, silenceLimit } from "./servers.js";
import { slotCount } from "./table.js";
import { roundOf, takeTurns } from "./turns.js";
import { outOfTurn } from "./verdict.js";

/** @import {Library, Outgoing} from "./servers.js" */
/** @import {Args} from "./table.js" */

/** A wait's ID must outlast its round and an outage. */
const roundsPerRetention = 4;

export class Rounds {
  /** @type {Request[]} Those that are not settled, in their order. */
  #requests = [];
  /** @type {Set<string>} The servers that have a round, or one that waits to be repeated. */
  #busy = new Set();
  /** @type {Map<string, number>} The rounds that have failed in a row. */
  #failures = new Map();
  /** @type {Map<number, number>} When each slot's latest write, wait or command of a pipeline was answered. */
  #answeredAt = new Map();
  #isScheduled = false;
  #ids = new Ids();

  /** It is 0 until a server has told it. */
  partitionCount = 0;
  /** That of request IDs, in milliseconds. */
  retention = 600_000;

  /**
   * @param {Library} library
   * @param {number} timeout
   */
  constructor(library, timeout) {
    this.library = library;
    this.servers = new Servers(library);
    this.judge = new Judge(library, this.#ids, timeout);
  }

  /** @param {number} unixMilliseconds */
  setTime(unixMilliseconds) {
    this.#ids.setTime(unixMilliseconds);
  }

  /** @param {Request} request */
  add(request) {
    // While the count is unknown, any two keys at a gateway may share a partition.
    const count = this.partitionCount || (this.library.gateway ? 1 : slotCount);
    const slots = request.isMessage ? [request.route ?? 0] : request.slots;
    request.partitions = slots.map((slot) => Math.floor((slot * count) / slotCount));
    this.#requests.push(request);
    this.schedule();
  }

  /** @param {Request} request */
  addOwn(request) {
    request.isOwn = true;
    this.#requests.unshift(request);
    this.schedule();
    return request.promise;
  }

  /**
   * Sends a command of the adapter's own to any server.
   * @param {Args} args
   */
  ask(...args) {
    return this.addOwn(new Request([args], { bytes: true }));
  }

  /** Returns the outcomes of the writes that no wait holds up. */
  promptWrites() {
    const pending = this.#requests.filter((request) => !request.settled);
    const end = pending.findIndex((request) => request.wait);
    return (end < 0 ? pending : pending.slice(0, end)).filter((request) => request.writes).map((request) => request.promise);
  }

  /** A server answers a wait with a null once its client has hung up. That must then end the call, and not just a round. */
  endWaits() {
    for (const { wait } of this.#requests) if (wait) wait.isLast = true;
  }

  /** The next tick comes after the callers that a round has just answered have made their next calls. */
  schedule() {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    process.nextTick(() => {
      this.#isScheduled = false;
      this.#startRounds();
    });
  }

  #startRounds() {
    const atGateway = this.library.gateway !== undefined;
    if (atGateway && this.#busy.size > 0) return;
    for (const request of this.#requests) {
      // A write that may have run goes on, as one that the library has sent does. Its reply may be the only copy of a job.
      const mayEnd = !request.isUnderWay && !request.settled && !(request.inDoubt && request.writes);
      if (request.options?.abortSignal?.aborted && mayEnd) request.giveUp(this.library.aborted(), "refused");
    }
    this.#dropSettled();
    const { queues, apart } = takeTurns(this.#requests, atGateway, (request) => this.servers.idle(request.slots[0] ?? request.route, this.#busy));
    for (const request of apart) void this.#runApart(request);
    for (const [server, queue] of queues) {
      void this.#runRound(server, dueLookups(queue, this.partitionCount) ?? roundOf(queue.filter((request) => !request.settled)));
    }
  }

  /** Whatever has been sent keeps its own verdict. */
  #dropSettled() {
    if (this.#requests.some((request) => request.stops > reach.nothing)) {
      for (const request of followersOfFailures(this.#requests, this.library.gateway !== undefined)) {
        if (!request.isUnderWay) request.giveUp(this.library.isClosed() ? this.library.closed() : this.library.error(outOfTurn), "follows");
      }
    }
    const now = performance.now();
    for (const { settled, writes, wait, batch, slots } of this.#requests) {
      if (settled && (writes || wait || batch)) for (const slot of slots) this.#answeredAt.set(slot, now);
    }
    this.#requests = this.#requests.filter((request) => !request.settled);
  }

  /**
   * A read of $ begins only once those have ended, or it could return the client's own entry.
   * @param {Request} request
   */
  #dateRead(request) {
    for (const slot of request.slots) request.began = Math.max(request.began, this.#answeredAt.get(slot) ?? 0);
  }

  /** @param {Request} request */
  async #runApart(request) {
    request.isUnderWay = true;
    try {
      request.settle(await request.run?.());
    } catch (thrown) {
      const error = /** @type {Error} */ (thrown);
      const verdict = this.judge.verdictOf(error, true);
      request.inDoubt = verdict === "lost";
      request.giveUp(error, verdict);
    }
    this.schedule();
  }

  /** @param {Request[]} round */
  #identify(round) {
    /** @type {Set<number>} */
    const written = new Set();
    for (const request of [...round].reverse()) {
      if (request.writes) request.mark(written);
      if (request.hasCallersId) request.wait?.resume(String(request.id));
      if (request.hasCallersId || (request.inDoubt && request.id !== undefined)) continue;
      const needsId = !request.isOwn && request.shares(written);
      const ending = request.wait?.beginRound(needsId ? this.retention / roundsPerRetention : Infinity) ?? "";
      request.id = needsId ? (request.earlierId ?? this.#ids.make(request.stem, request.slots[0], request.number) + ending) : undefined;
    }
  }

  /**
   * @param {string} server
   * @param {Request[]} round
   */
  async #runRound(server, round) {
    this.#busy.add(server);
    this.#identify(round);
    for (const request of round) {
      request.isUnderWay = true;
      if (request.pins.length > 0) this.#dateRead(request);
    }
    const attempts = round.map((request) => request.attempt());
    /** @type {Outgoing[]} */
    const wire = attempts.flatMap((commands, i) => commands.map((args) => /** @type {Outgoing} */ ([args, round[i]?.options])));
    if (round.length > 1) wire.unshift([["TALLOW", "PIPELINE", String(wire.length)], undefined]);

    const failures = this.#failures.get(server) ?? 0;
    const { replies, wasSent } = await this.#exchange(server, round, wire, failures);
    let at = round.length > 1 ? 1 : 0;
    const results = attempts.map(({ length }) => replies.slice(at, (at += length)));

    const mustRepeat = this.judge.round(round, results, wasSent);
    for (const request of round) request.isUnderWay = false;
    this.#dropSettled();
    if (mustRepeat) {
      /** @type {(reply: unknown) => boolean} */
      const isLost = (reply) => reply instanceof Error && this.judge.verdictOf(reply, wasSent) === "lost";
      orderLookups(round, round.filter((request, i) => !request.settled && !request.isFencing && isLost(results[i]?.at(-1))), this.partitionCount);
      this.#failures.set(server, failures + 1);
      await sleep(Math.min(10 * 2 ** failures, 500) * (0.5 + Math.random() / 2));
      await this.servers.fetchRoutes(server);
    } else {
      this.#failures.delete(server);
    }
    this.#busy.delete(server);
    this.schedule();
  }

  /** @type {(server: string, round: Request[], wire: Outgoing[], failures: number) => ReturnType<Servers["exchange"]>} */
  #exchange(server, round, wire, failures) {
    const [first] = round;
    if (first?.wait && !first.isFencing && first.pins.length === 0 && !first.unpinned) {
      return this.servers.exchange(server, wire, first.wait.roundTime + silenceLimit, () => {
        if (first.wait?.hasTime) first.deadline = Infinity; // its failures have ended
      });
    }
    // A command may be slow by nature, so each repeat of a round waits longer, while its callers have time.
    const timeLeft = Math.min(...round.map(({ deadline }) => deadline)) - performance.now();
    // What has no ID can't be repeated, so it waits for a server that is alive.
    if (round.some((request) => request.writes && request.id === undefined)) {
      return this.servers.exchange(server, wire, Math.max(Math.min(timeLeft, this.judge.timeout), silenceLimit), () => undefined);
    }
    return this.servers.exchange(server, wire, Math.min(silenceLimit * Math.min(1 + failures, 3), Math.max(timeLeft, silenceLimit)));
  }
}
