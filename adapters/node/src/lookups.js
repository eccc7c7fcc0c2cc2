// A refusal such as OOM is not stored, and stops no later write. If it is lost with its connection, a repeat would run
// the write behind those. So the writes of one partition that have lost their replies are first looked up, by a block
// whose guard never holds. That gets a null if the ID is unused, and leaves it so.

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

/** @type {(lost: Request[], count: number) => void} */
export function orderLookups(lost, count) {
  for (const request of lanesOf(lost, count).filter((lane) => lane.length > 1).flat()) request.lookup = "due";
}

/** @type {(request: Request, reply: unknown) => void} Takes a reply that is no fault. Most errors tell nothing. */
export function takeLookup(request, reply) {
  if (reply instanceof Error) request.lookup = reply.message.startsWith("IDREUSED ") ? "run" : undefined;
  else request.lookup = reply === null ? "notRun" : "run";
}

/**
 * Returns those that go before anything else. Once there are none, it withdraws the writes that have been passed.
 * Their fences go with the writes that have run, and ahead of the rest, which may hand over work that needs their data.
 * @type {(queue: Request[], count: number) => Request[] | undefined}
 */
export function dueLookups(queue, count) {
  const mostAtOnce = 1000;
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
