// What the failure of a request means for those behind it, and for its whole call.

import { idOfCall } from "./ids.js";
import { stage } from "./stages.js";
import { UnknownError } from "./verdict.js";

/** @import {Request} from "./request.js" */

/**
 * What must not run behind a request, since its caller may send that again. Each includes the one before.
 * Handovers are messages, and what hands over work that may need its data.
 * Its partitions include its pipeline's commands without a key. Everything is all of its pipeline,
 * and holds only at a gateway, which keeps some order across partitions, or if it has no key.
 */
export const reach = { nothing: 0, handovers: 1, partitions: 2, everything: 3 };

/**
 * Returns the requests that follow a failure.
 * @type {(requests: Request[], atGateway: boolean) => Request[]}
 */
export function followersOfFailures(requests, atGateway) {
  /** @type {[Set<number>, Map<object | undefined, number>, Request[]]} */
  const [partitions, batches, followers] = [new Set(), new Map(), []];
  /** @type {Map<number, number>} The lowest stage that has failed in each partition. At a gateway a handover waits for all, as if they were one. */
  const stages = new Map();
  let hasFailure = false;
  for (const request of requests) {
    const inBatch = batches.get(request.batch) ?? reach.nothing;
    const least = request.isMessage ? reach.handovers : request.slots.length === 0 ? reach.partitions : reach.everything;
    const isBehind = inBatch >= least || request.partitions.some((each) => partitions.has(each)) || (atGateway && hasFailure && request.isMessage);
    const lanes = atGateway ? [0] : request.partitions;
    const lacksData = lanes.some((lane) => (stages.get(lane) ?? Infinity) <= request.awaits);
    let { stops } = request;
    if ((isBehind || lacksData) && !request.settled) {
      followers.push(request);
      stops = reach.partitions;
    }
    if (stops === reach.nothing) continue;
    hasFailure = true;
    if (request.stage !== stage.none) for (const lane of lanes) stages.set(lane, Math.min(stages.get(lane) ?? Infinity, request.stage));
    if (!atGateway && request.slots.length > 0) stops = Math.min(stops, reach.partitions);
    if (request.batch) batches.set(request.batch, Math.max(inBatch, stops));
    if (stops >= reach.partitions && request.slots.length > 0) for (const each of request.partitions) partitions.add(each);
  }
  return followers;
}

/**
 * Returns the error of a whole call that a fault has cut short, unless it has changed nothing.
 * A command that was split by slot is also cut short by the error of one part, if another has run.
 * @type {(requests: Request[], errorOfPart?: Error) => UnknownError | undefined}
 */
export function doubtOfCall(requests, errorOfPart) {
  // Callers share their rounds, so the first to fail may only have followed another call's failure.
  const first = requests.find((request) => request.stops > reach.nothing);
  const isCut = (/** @type {Request} */ request) => request.stops === reach.everything || (request === first && request.follows);
  const cause = requests.find((request) => isCut(request) || (request.writes && request.inDoubt && request.cause))?.cause ?? errorOfPart;
  const effects = requests.filter((request) => request.writes && (request.inDoubt || !request.cause));
  return cause && effects.length > 0 ? new UnknownError(idOfCall(effects, requests), cause) : undefined;
}
