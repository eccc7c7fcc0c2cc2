// What the failure of a request means for those behind it, and for its whole call.

import { idOfCall } from "./ids.js";
import { UnknownError } from "./verdict.js";

/** @import {Request} from "./request.js" */

/**
 * What must not run behind a request, since its caller may send that again. Each includes the one before.
 * Its partitions include its pipeline's commands without a key. Everything is all of its pipeline,
 * and holds only at a gateway, which keeps some order across partitions, or if it has no key.
 */
export const reach = { nothing: 0, messages: 1, partitions: 2, everything: 3 };

/**
 * Returns the requests that follow a failure.
 * @type {(requests: Request[], atGateway: boolean) => Request[]}
 */
export function followersOfFailures(requests, atGateway) {
  /** @type {[Set<number>, Map<object | undefined, number>, Request[]]} */
  const [partitions, batches, followers] = [new Set(), new Map(), []];
  let hasFailure = false;
  for (const request of requests) {
    const inBatch = batches.get(request.batch) ?? reach.nothing;
    const least = request.isMessage ? reach.messages : request.slots.length === 0 ? reach.partitions : reach.everything;
    const isBehind = inBatch >= least || request.partitions.some((each) => partitions.has(each)) || (atGateway && hasFailure && request.isMessage);
    let { stops } = request;
    if (isBehind && !request.settled) {
      followers.push(request);
      stops = reach.partitions;
    }
    if (stops === reach.nothing) continue;
    hasFailure = true;
    if (!atGateway && request.slots.length > 0) stops = Math.min(stops, reach.partitions);
    if (request.batch) batches.set(request.batch, Math.max(inBatch, stops));
    if (stops >= reach.partitions && request.slots.length > 0) for (const each of request.partitions) partitions.add(each);
  }
  return followers;
}

/**
 * Returns the error of a whole call that a fault has cut short, unless it has changed nothing.
 * @type {(requests: Request[]) => UnknownError | undefined}
 */
export function doubtOfCall(requests) {
  const cause = requests.find((request) => request.stops === reach.everything || (request.writes && request.inDoubt && request.cause))?.cause;
  const effects = requests.filter((request) => request.writes && (request.inDoubt || !request.cause));
  const ids = new Set(effects.map(({ id, number }) => id && idOfCall(id, number)));
  return cause && ids.size > 0 ? new UnknownError(ids.size === 1 ? [...ids][0] : undefined, cause) : undefined;
}
