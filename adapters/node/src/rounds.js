// Sends requests in rounds until each has a definite answer. A server has one round at a time, and so has a slot.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Request } from "./request.js";
import { Servers, silenceLimit } from "./servers.js";

/** @import {Library, Outgoing} from "./servers.js" */
/** @import {Args} from "./table.js" */

/** This keeps a round within the commands that a server takes before it has answered any. */
const longestRound = 4000;

const outOfTurn = "TRYAGAIN an earlier request was refused, so this one was not run";
const transient = /^(UNKNOWN|TRYAGAIN|CLUSTERDOWN|LOADING|MOVED|ERR max number of clients)/;
/** These are about one attempt, and say nothing of an earlier one. */
const notStored = /^(OOM|IDEXPIRED|NOAUTH|WRONGPASS|NOPERM|NOSCRIPT)/;
/** These refuse a sound command for its size. */
const tooLarge = /^(OOM |ERR (the reply would exceed|.* can build))/;
const misdated = /^(?:IDEXPIRED|ERR this request ID) .*\(time (\d+), era (\d+)\)$/;

export class Rounds {
  /** @type {Request[]} Those that are not settled, in their order. */
  #requests = [];
  /** @type {Map<string, Request[]>} The round that each server has, or that waits to be repeated. */
  #busy = new Map();
  /** @type {Map<string, number>} The rounds that have failed in a row. */
  #failures = new Map();
  #isScheduled = false;

  #name = randomBytes(10).toString("hex");
  #count = 0;
  /** The cluster's time less the monotonic clock. */
  #offset = Date.now() - performance.now();
  /** @type {Map<number | undefined, string>} */
  #eras = new Map();

  /**
   * @param {Library} library
   * @param {number} timeout
   */
  constructor(library, timeout) {
    this.library = library;
    this.timeout = timeout;
    this.servers = new Servers(library);
  }

  /** @param {number} unixMilliseconds */
  setTime(unixMilliseconds) {
    this.#offset = unixMilliseconds - performance.now();
  }

  /** @param {Request} request */
  add(request) {
    this.#requests.push(request);
    this.#schedule();
    return request.promise;
  }

  /**
   * Sends a command of the adapter's own to any server.
   * @param {Args} args
   */
  ask(...args) {
    return this.add(new Request([args], { bytes: true }));
  }

  /** The next tick comes after the callers that a round has just answered have made their next calls. */
  #schedule() {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    process.nextTick(() => {
      this.#isScheduled = false;
      this.#startRounds();
    });
  }

  #startRounds() {
    if (this.library.gateway && this.#busy.size > 0) return;
    this.#requests = this.#requests.filter((request) => !request.settled);
    const underWay = new Set([...this.#busy.values()].flat());
    /** @type {Set<number>} A slot that has moved waits for its round at the old node. */
    const heldSlots = new Set();
    /** @type {Map<string, Request[]>} */
    const queues = new Map();
    for (const request of this.#requests) {
      const server = this.servers.primary(request.slots[0]);
      if (underWay.has(request)) request.mark(heldSlots);
      else if (!this.#busy.has(server) && !request.shares(heldSlots)) {
        const queue = queues.get(server) ?? [];
        if (queue.length < longestRound) queue.push(request);
        queues.set(server, queue);
      }
    }
    for (const [server, queue] of queues) void this.#runRound(server, this.#plan(queue));
  }

  /**
   * Returns the requests that go next, with their IDs. A read that is repeated must not
   * see a write that was sent behind it. So a brief one gets an ID, and a longer one ends the round there.
   * @param {Request[]} queue
   */
  #plan(queue) {
    /** @type {[Set<number>, Set<number>, Request[]]} */
    const [longReads, written, round] = [new Set(), new Set(), []];
    for (const request of queue) {
      if (request.writes && request.shares(longReads)) break;
      if (request.options?.abortSignal?.aborted) {
        request.giveUp(new Error("The command was aborted"));
        continue;
      }
      if (!request.writes && !request.brief) request.mark(longReads);
      round.push(request);
    }
    const date = String(Math.floor(performance.now() + this.#offset));
    for (const request of [...round].reverse()) {
      if (request.writes) request.mark(written);
      if (request.hasCallersId || (request.inDoubt && request.id !== undefined)) continue;
      const era = this.#eras.get(request.slots[0]) ?? "0";
      request.id = request.shares(written) ? `${date}-~${era}~${this.#name}${(this.#count++).toString(32)}` : undefined;
    }
    return round;
  }

  /**
   * @param {string} server
   * @param {Request[]} round
   */
  async #runRound(server, round) {
    if (round.length === 0) return;
    this.#busy.set(server, round);
    const attempts = round.map((request) => request.attempt());
    /** @type {Outgoing[]} */
    const wire = attempts.flatMap((commands, i) => commands.map((args) => /** @type {Outgoing} */ ([args, round[i]?.options])));
    if (round.length > 1) wire.unshift([["TALLOW", "PIPELINE", String(wire.length)], undefined]);

    const failures = this.#failures.get(server) ?? 0;
    // A command may be slow by nature, so each repeat of a round waits longer, while its callers have time.
    const timeLeft = Math.min(...round.map(({ deadline }) => deadline)) - performance.now();
    const longestWait = Math.min(silenceLimit * Math.min(1 + failures, 3), Math.max(timeLeft, silenceLimit));
    const patience = round.some((request) => request.blocking) ? Infinity : longestWait;
    const replies = await this.servers.exchange(server, wire, patience);
    let at = round.length > 1 ? 1 : 0;
    const results = attempts.map(({ length }) => replies.slice(at, (at += length)));

    if (this.#judge(round, results, server !== "" || !this.library.cluster)) {
      this.#failures.set(server, failures + 1);
      await sleep(Math.min(10 * 2 ** failures, 500) * (0.5 + Math.random() / 2));
      await this.servers.fetchRoutes(server);
    } else {
      this.#failures.delete(server);
    }
    this.#busy.delete(server);
    this.#schedule();
  }

  /**
   * Settles the requests that have their answer, and reports whether others must be repeated.
   * @param {Request[]} round
   * @param {unknown[][]} results Each request's replies.
   * @param {boolean} wasSent
   */
  #judge(round, results, wasSent) {
    /** @type {[Set<number>, Set<number>]} The requests to a stopped slot fail with the one that stopped it. */
    const [repeated, stopped] = [new Set(), new Set()];
    let [mustRepeat, hasFinalRefusal] = [false, false];
    for (const [i, request] of round.entries()) {
      const replies = results[i] ?? [];
      const reply = replies.at(-1);
      if (request.guards) request.queueReplies = replies.slice(-1 - request.commands.length, -1);
      if (!(reply instanceof Error)) {
        // A read must see the writes that were sent before it.
        if (request.id !== undefined || !request.shares(repeated)) request.settle(reply);
        continue;
      }
      // A block is aborted if a command must go elsewhere, or come later.
      const errors = replies.filter((each) => each instanceof Error);
      const error = (reply.message.startsWith("EXECABORT") && errors.find(({ message }) => transient.test(message))) || reply;
      const [isReply, isDeclined] = [this.library.isReply(error), this.library.isDeclined(error)];
      request.inDoubt ||= isReply ? error.message.startsWith("UNKNOWN") : wasSent && !isDeclined;
      const [, time, era] = misdated.exec(error.message) ?? [];
      if (era !== undefined) {
        this.setTime(Number(time));
        this.#eras.set(request.slots[0], era);
      }
      const mayRedate = era !== undefined && !request.hasCallersId && !request.inDoubt && !request.mayBePassedBy(round.slice(i + 1));
      const isTransient = isReply ? transient.test(error.message) : !isDeclined;
      const followsFinal = (hasFinalRefusal && error.message === outOfTurn) || request.shares(stopped);
      request.deadline = Math.min(request.deadline, performance.now() + this.timeout);
      const hasTime = performance.now() < request.deadline && !this.library.isClosed();

      if ((isTransient || mayRedate) && hasTime && !followsFinal) {
        mustRepeat = true;
        request.mark(repeated);
        continue;
      }
      if (isReply && !isTransient && era === undefined && !notStored.test(error.message)) request.settle(error);
      else request.giveUp(error);
      hasFinalRefusal ||= tooLarge.test(error.message);
      if (isTransient || (tooLarge.test(error.message) && !request.writes)) request.mark(stopped);
    }
    for (const request of stopped.size > 0 ? this.#requests : []) {
      if (!request.settled && request.shares(stopped) && !round.includes(request)) request.giveUp(this.library.error(outOfTurn));
    }
    return mustRepeat;
  }
}
