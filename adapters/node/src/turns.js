// Decides which of a client's requests may go now. A server has one round at a time, and so has a partition.

/** @import {Request} from "./request.js" */

/** This keeps a round within the commands that a server takes before it has answered any. */
const longestRound = 4000;

/**
 * A line is the calls whose order matters beyond their partitions: all of them at a gateway, and otherwise one pipeline.
 * What has no key can't be repeated, so it goes once those before it in its line have their answers, and the rest wait for it.
 * Messages may go together, to one server.
 * @typedef {{hasKeys?: boolean, isClosed?: boolean, messagesTo?: string}} Line
 */

/**
 * Returns each idle server's queue, and the requests that run apart.
 * @param {Request[]} requests Those that are not settled, in their order.
 * @param {boolean} atGateway
 * @param {(request: Request) => string | undefined} idleServerOf
 */
export function takeTurns(requests, atGateway, idleServerOf) {
  /** @type {[Map<string, Request[]>, Request[], Map<unknown, Line>, Set<number>, Set<number>]} */
  const [queues, apart, lines, held, written] = [new Map(), [], new Map(), new Set(), new Set()];
  /** @type {(request: Request, server: string | undefined) => boolean} */
  const join = (request, server) => {
    if (server === undefined || request.isUnderWay) return false;
    const queue = queues.get(server) ?? [];
    if (queue.length < longestRound) queue.push(request);
    queues.set(server, queue);
    return true;
  };
  /** @type {Map<number, string | undefined>} The table may have two nodes for a partition with edges. */
  const serverOf = new Map();
  let isFirst = true;
  for (const request of requests) {
    if (request.isOwn) {
      join(request, idleServerOf(request));
      continue;
    }
    if (request.isBarrier) {
      if (isFirst && !request.isUnderWay) apart.push(request);
      break;
    }
    const name = atGateway || request.batch;
    const line = lines.get(name) ?? {};
    if (name) lines.set(name, line);
    const followsMessages = line.messagesTo !== undefined;
    let goes = !line.isClosed && request.isReady && !request.partitions.some((each) => held.has(each));
    if (request.slots.length > 0) {
      const [partition = 0] = request.partitions;
      const server = serverOf.get(partition) ?? idleServerOf(request);
      goes &&= !followsMessages && join(request, server);
      if (goes) serverOf.set(partition, server);
      line.hasKeys = true;
      line.isClosed ||= atGateway && !goes;
      if (request.writes) for (const each of request.partitions) written.add(each);
    } else if (request.isMessage) {
      const server = line.messagesTo ?? idleServerOf(request);
      goes &&= !line.hasKeys && !request.partitions.some((each) => written.has(each)) && join(request, server);
      Object.assign(line, { messagesTo: server, isClosed: !goes });
    } else {
      goes &&= !line.hasKeys && !followsMessages && !request.isUnderWay;
      if (goes && request.run) apart.push(request);
      else if (goes) join(request, idleServerOf(request));
      // The gateway's one connection keeps later commands behind those that the library has sent.
      if (atGateway && request.run && (goes || request.isUnderWay)) continue;
      line.isClosed = true;
    }
    if (!goes) for (const each of request.partitions) held.add(each);
    isFirst = false;
  }
  return { queues, apart };
}

/**
 * Returns as much of a server's queue as can go in one round. A read that is repeated must not see a write that was
 * sent behind it. So a brief one gets an ID, and a longer one ends the round there. A wait would hold up the others' replies.
 * A write's first attempt does not go behind a repeated one: see lookups.js.
 * @param {Request[]} queue
 */
export function roundOf(queue) {
  /** @type {Set<number>} */
  const longReads = new Set();
  let followsRepeat = false;
  for (const [i, request] of queue.entries()) {
    if (request.wait) return queue.slice(0, Math.max(i, 1));
    if (request.writes && (request.shares(longReads) || (followsRepeat && !request.inDoubt))) return queue.slice(0, i);
    followsRepeat ||= request.writes && request.inDoubt;
    if (!request.writes && !request.brief) request.mark(longReads);
  }
  return queue;
}
