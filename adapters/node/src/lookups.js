// A refusal such as OOM is not stored, and stops no later write. If it is lost with its connection, a repeat would run
// the write behind those. So the writes of one partition that have lost their replies are first looked up, by WATCHID.
// Their first attempt may still be on its way, so the repeats go under IFWATCHED, and are looked up again if they fail.
// That keeps them from passing one that is refused. A first attempt has no such guard, so it is never in a round behind them.

import { randomInt } from "node:crypto";
import { reach } from "./failures.js";
import { slotCount } from "./table.js";
import { passed } from "./verdict.js";

/** @import {Request} from "./request.js" */

/**
 * Groups the writes that a server keeps in order. The count of partitions may be unknown.
 * @type {(requests: Request[], count: number) => Request[][]}
 */
function lanesOf(requests, count) {
  /** @type {Map<number, Request[]>} */
  const lanes = new Map();
  for (const request of requests.filter(({ writes, id, slots }) => writes && id !== undefined && new Set(slots).size === 1)) {
    const lane = Math.floor(((request.slots[0] ?? 0) * (count || slotCount)) / slotCount);
    if (!lanes.get(lane)?.push(request)) lanes.set(lane, [request]);
  }
  return [...lanes.values()];
}

/** @type {(round: Request[], lost: Request[], count: number) => void} Follows a round that must be repeated. */
export function orderLookups(round, lost, count) {
  const watched = round.filter((request) => request.isWatched && !request.lookup);
  for (const request of watched.concat(...lanesOf(lost, count).filter((lane) => lane.length > 1))) [request.lookup, request.watch] = ["due", 0];
}

/** @type {(queue: Request[]) => void} Looks all the watched requests up again if one must be, since one token must cover them. */
function renewWatch(queue) {
  if (!queue.some(({ lookup, watch }) => lookup === "due" && watch === 0)) return;
  const token = randomInt(1, 2 ** 48);
  for (const request of queue) if (request.lookup === "due" || request.isWatched) [request.lookup, request.watch] = ["due", token];
}

/** @type {(request: Request, reply: unknown) => void} Takes a reply that is no fault. Most errors tell nothing. */
export function takeLookup(request, reply) {
  if (!(reply instanceof Error)) request.lookup = "notRun";
  else if (reply.message.startsWith("IDREUSED ")) request.lookup = "run";
  else [request.lookup, request.watch] = [undefined, 0];
}

/**
 * Returns those that go before anything else. Once there are none, it withdraws the writes that have been passed.
 * Their fences go with the writes that have run, and ahead of the rest, which may hand over work that needs their data.
 * @type {(queue: Request[], count: number) => Request[] | undefined}
 */
export function dueLookups(queue, count) {
  const mostAtOnce = 1000;
  renewWatch(queue);
  const known = queue.filter(({ lookup }) => lookup);
  const due = known.filter(({ lookup }) => lookup === "due");
  if (due.length > 0) return due.slice(0, mostAtOnce);
  for (const lane of lanesOf(known, count)) {
    let [isPassed, hasWithdrawn] = [false, false];
    const first = [];
    for (const request of lane.reverse()) {
      if (isPassed && request.lookup === "notRun") {
        [request.ifNotRun, hasWithdrawn] = [new Error(passed), true];
        if (!request.fence()) {
          request.giveUp(request.ifNotRun, "refused");
          request.stops = reach.handovers;
        }
      }
      if (request.isFencing || request.lookup === "run") first.push(request);
      isPassed ||= request.lookup === "run";
      request.lookup = undefined;
    }
    if (hasWithdrawn) due.push(...first.reverse());
  }
  return due.length > 0 ? due : undefined;
}
