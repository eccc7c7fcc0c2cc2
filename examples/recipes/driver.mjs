// Lets the Go tests drive ioredis and node-redis. See scriptDriver in drivers_test.go for the protocol.

import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";
import { ioredisOptions, nodeRedisClusterOptions, withIoredis, withNodeRedis } from "./once.mjs";

/** @typedef {{host: string, port: number}} Address */
/** @typedef {{tour(prefix: string): Promise<unknown[]>, addPoints(award: import("./once.mjs").Award): Promise<number>}} Driver */

const keyPrefix = process.env.KEY_PREFIX;

/** @type {(address: string) => Address} */
const split = (address) => ({ host: address.replace(/:\d+$/, ""), port: Number(address.replace(/^.*:/, "")) });

/** @type {(text: string) => unknown} */
const parse = (text) => JSON.parse(text);

/** @type {(error: Error) => void} */
const logError = (error) => {
  console.error(error.message);
};

/** @type {(mode: string, seed: Address, proxies: Record<string, Address>) => Driver} */
function ioredis(mode, seed, proxies) {
  const client =
    mode === "cluster"
      ? new Cluster([seed], { keyPrefix, natMap: proxies, redisOptions: ioredisOptions })
      : new Redis({ keyPrefix, ...seed, ...ioredisOptions });
  client.on("error", logError);
  return {
    addPoints: (award) => withIoredis(client, award),
    async tour(prefix) {
      await client.set(`${prefix}:text`, "hello", "EX", 600);
      await client.hset(`${prefix}:fields`, { level: 3 });
      await client.zadd(`${prefix}:board`, 1.5, "alice", 2, "bob");
      const [leader, score] = (await client.zrevrange(`${prefix}:board`, 0, 0, "WITHSCORES")).flat();
      const counts = await client.multi().incr(`${prefix}:count`).incr(`${prefix}:count`).exec();
      return [
        await client.get(`${prefix}:text`),
        await client.get(`${prefix}:absent`),
        Number((await client.hgetall(`${prefix}:fields`)).level),
        leader,
        Number(score),
        await Promise.all([client.rpush(`${prefix}:list`, "a"), client.sadd(`${prefix}:set`, "a", "b")]),
        counts?.map(([, count]) => count),
      ];
    },
  };
}

/** @type {(mode: string, seed: Address, proxies: Record<string, Address>) => Promise<Driver>} */
async function nodeRedis(mode, seed, proxies) {
  /** @type {import("redis").RedisClientType | import("redis").RedisClusterType} */
  const client =
    mode === "cluster"
      ? createCluster({ ...nodeRedisClusterOptions, keyPrefix, rootNodes: [{ socket: seed }], nodeAddressMap: proxies })
      : createClient({ keyPrefix, socket: seed });
  client.on("error", logError);
  await client.connect();
  return {
    addPoints: (award) => withNodeRedis(client, award),
    async tour(prefix) {
      await client.set(`${prefix}:text`, "hello", { expiration: { type: "EX", value: 600 } });
      await client.hSet(`${prefix}:fields`, { level: 3 });
      await client.zAdd(`${prefix}:board`, [
        { score: 1.5, value: "alice" },
        { score: 2, value: "bob" },
      ]);
      const [leader] = await client.zRangeWithScores(`${prefix}:board`, 0, 0, { REV: true });
      return [
        await client.get(`${prefix}:text`),
        await client.get(`${prefix}:absent`),
        Number((await client.hGetAll(`${prefix}:fields`)).level),
        leader?.value,
        leader?.score,
        await Promise.all([client.rPush(`${prefix}:list`, "a"), client.sAdd(`${prefix}:set`, ["a", "b"])]),
        await client.multi().incr(`${prefix}:count`).incr(`${prefix}:count`).exec(),
      ];
    },
  };
}

const [library, mode = "", seed = "", proxyJSON = "{}"] = process.argv.slice(2);
const proxies = Object.entries(/** @type {Record<string, string>} */ (parse(proxyJSON)));
const connect = library === "ioredis" ? ioredis : nodeRedis;
const driver = await connect(mode, split(seed), Object.fromEntries(proxies.map(([node, proxy]) => [node, split(proxy)])));
for await (const line of createInterface({ input: process.stdin })) {
  const request = /** @type {["tour", string] | ["add", string, string, number, string]} */ (parse(line));
  const result =
    request[0] === "tour"
      ? await driver.tour(request[1])
      : await driver.addPoints({ id: request[1], board: request[2], points: request[3], member: request[4] });
  console.log(JSON.stringify(result));
}
process.exit(0);
