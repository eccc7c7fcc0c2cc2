// Add points exactly once with ioredis or node-redis, in cluster mode or through the gateway.
// Each recipe adapts its client, whose other writes then count once too.

import * as forIoredis from "tallow-redis/ioredis";
import * as forNodeRedis from "tallow-redis/node-redis";

/** @typedef {{id: string, board: string, points: number, member: string}} Award */

/** Pass these to Redis, or to Cluster as its redisOptions. By default ioredis's own connections wait for a silent node for ever. */
export const ioredisOptions = { socketTimeout: 5000, connectTimeout: 2000 };

/**
 * Adds points to a member's score once for each id, and returns the new score.
 * @param {import("ioredis").Redis | import("ioredis").Cluster} client
 * @param {Award} award
 * @returns {Promise<number>}
 */
export async function withIoredis(client, { id, board, points, member }) {
  return Number(await forIoredis.withRequestId(id, () => forIoredis.adapt(client).zincrby(board, points, member)));
}

/** Pass these to createCluster. By default node-redis redials a dead node for 5 s before it looks for another. */
export const nodeRedisClusterOptions = { topologyRefreshOnReconnectionAttemptStrategy: 1 };

/**
 * Adds points to a member's score once for each id, and returns the new score.
 * @param {import("redis").RedisClientType | import("redis").RedisClusterType} client
 * @param {Award} award
 * @returns {Promise<number>}
 */
export async function withNodeRedis(client, { id, board, points, member }) {
  return Number(await forNodeRedis.withRequestId(id, () => forNodeRedis.adapt(client).zIncrBy(board, points, member)));
}
