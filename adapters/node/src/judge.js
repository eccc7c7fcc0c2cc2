// Decides what becomes of each request after a round.

import { reach } from "./failures.js";
import { takeLookup } from "./lookups.js";
import { isFault, misdated, outOfTurn, verdictOfReply } from "./verdict.js";

/** @import {Ids} from "./ids.js" */
/** @import {Request} from "./request.js" */
/** @import {Library} from "./servers.js" */
/** @import {Verdict} from "./verdict.js" */

/** @typedef {{request: Request, reply: unknown, verdict: Verdict}} Outcome That of one attempt. */

export class Judge {
  /**
   * @param {Library} library
   * @param {Ids} ids
   * @param {number} timeout
   */
  constructor(library, ids, timeout) {
    this.library = library;
    this.ids = ids;
    this.timeout = timeout;
  }

  /** @type {(error: Error, wasSent: boolean) => Verdict} */
  verdictOf(error, wasSent) {
    if (this.library.isReply(error)) return verdictOfReply(error.message);
    return this.library.isDeclined(error) ? "barred" : wasSent ? "lost" : "busy";
  }

  /**
   * Settles the requests that have their answer, and reports whether others must be repeated after a pause.
   * @param {Request[]} round
   * @param {unknown[][]} results Each request's replies.
   * @param {boolean} wasSent
   */
  round(round, results, wasSent) {
    const outcomes = round.map((request, i) => this.#outcome(request, results[i] ?? [], wasSent));
    /** @type {Set<number>} */
    const repeated = new Set();
    let [mustRepeat, hasFailure] = [false, false];
    for (const [i, { request, reply, verdict }] of outcomes.entries()) {
      if (request.lookup === "due" && !isFault(verdict)) {
        takeLookup(request, reply);
      } else if (request.unpinned && !isFault(verdict)) {
        request.takeOvertaking(reply);
      } else if (!(reply instanceof Error)) {
        // A read must see the writes that were sent before it.
        if (request.id !== undefined || !request.shares(repeated)) takeReply(request, reply);
      } else if (hasFailure && reply.message === outOfTurn) {
        request.giveUp(reply, "follows");
      } else if (this.#mustRepeat(request, reply, verdict, () => isPassed(request, outcomes.slice(i + 1)))) {
        mustRepeat = true;
        request.mark(repeated);
      }
      hasFailure ||= request.stops > reach.nothing;
    }
    return mustRepeat;
  }

  /** @type {(request: Request, replies: unknown[], wasSent: boolean) => Outcome} */
  #outcome(request, replies, wasSent) {
    const reply = request.pins.length > 0 ? (replies.find((each) => each instanceof Error && isFault(this.verdictOf(each, wasSent))) ?? replies) : replies.at(-1);
    if (request.guards) request.queueReplies = replies.slice(-1 - request.commands.length, -1);
    if (!(reply instanceof Error)) return { request, reply, verdict: "answer" };
    // A block is aborted if a command must go elsewhere, or come later.
    const errors = reply.message.startsWith("EXECABORT ") ? replies.filter((each) => each instanceof Error) : [];
    const error = errors.find(({ message }) => ["busy", "lost"].includes(verdictOfReply(message))) ?? reply;
    return { request, reply: error, verdict: this.verdictOf(error, wasSent) };
  }

  /** @type {(request: Request, error: Error, verdict: Verdict, wasPassed: () => boolean) => boolean} */
  #mustRepeat(request, error, verdict, wasPassed) {
    this.#learnFrom(request, error.message);
    let mayRepeat = verdict === "busy";
    if (verdict === "lost") {
      request.inDoubt = true;
      if (request.wait) request.fence();
      mayRepeat = request.id !== undefined || !request.writes;
    } else if (verdict === "partial") {
      request.inDoubt = true;
    } else if (request.isFencing && !mayRepeat) {
      [request.isFencing, request.mayFence] = [false, false];
      // Sending it again fetches its reply if it has run, and otherwise runs it.
      if (error.message.startsWith("IDREUSED ") || !request.ifNotRun) return false;
    } else if (verdict === "answer") {
      request.noteLimit(error);
      request.settle(error);
      return false;
    } else if (verdict === "misdated" && request.id !== undefined && !request.hasCallersId && !request.inDoubt && !wasPassed()) {
      request.startAfresh();
      mayRepeat = true;
    } else if (verdict === "noScript" && request.fence()) {
      // The library will send the text under a new ID, so no attempt that is on its way may run.
      [request.ifNotRun, mayRepeat] = [error, true];
    }
    request.deadline = Math.min(request.deadline, performance.now() + this.timeout);
    if (mayRepeat && performance.now() < request.deadline && !this.library.isClosed()) return true;
    request.giveUp(error, verdict);
    return false;
  }

  /** @type {(request: Request, message: string) => void} Takes the time from the refusal of a date, and the slot from a redirect. */
  #learnFrom(request, message) {
    const [, time, era] = misdated.exec(message) ?? [];
    if (era !== undefined) {
      this.ids.setTime(Number(time));
      this.ids.eras.set(request.slots[0], era);
    }
    const [, slot] = /^MOVED (\d+)/.exec(message) ?? [];
    if (slot !== undefined) request.route = Number(slot);
  }
}

/** @type {(request: Request, reply: unknown) => void} Takes one that is no error. */
function takeReply(request, reply) {
  if (request.pins.length > 0) return request.pin(/** @type {unknown[]} */ (reply));
  const waitsOn = reply === null && request.wait?.isLast === false;
  if (!request.isFencing && !waitsOn) return request.settle(reply);
  if (waitsOn) request.deadline = Infinity; // its failures have ended
  request.startAfresh();
  if (!request.ifNotRun) return;
  // A conflict is not stored either. Whatever has stopped a watched block, a null has its caller start again.
  if (request.guards?.length) request.settle(null);
  else request.giveUp(request.ifNotRun, "refused");
}

/** @type {(request: Request, later: Outcome[]) => boolean} Reports whether a later write to its slot, with another date, may have run without it. */
function isPassed(request, later) {
  const own = new Set(request.slots);
  return later.some((other) => other.request.id !== undefined && other.request.shares(own) && ["answer", "lost"].includes(other.verdict));
}
