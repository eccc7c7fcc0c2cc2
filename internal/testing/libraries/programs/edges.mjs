// Adds each line of its input to a board, with the defaults of ioredis or node-redis, and prints it. The line "walk" counts all keys instead.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const board = "{event}board";
const [library, host, port] = process.argv.slice(2);

/** @typedef {{ score: (member: string) => Promise<number>, keys: () => Promise<string[]> }} Scorer */

/** @returns {Scorer} */
function withIoredis() {
  const cluster = new Cluster([{ host, port: Number(port) }]).on("error", () => undefined);
  return {
    async score(member) {
      await cluster.zadd(board, 1, member);
      return Number(await cluster.zscore(board, member));
    },
    async keys() {
      const pages = await Promise.all(cluster.nodes("master").map((node) => node.scanStream({ count: 1000 }).toArray()));
      return pages.flat(2).map(String);
    },
  };
}

/** @returns {Promise<Scorer>} */
async function withNodeRedis() {
  const cluster = createCluster({ rootNodes: [{ socket: { host, port: Number(port) } }] }).on("error", () => undefined);
  await cluster.connect();
  return {
    async score(member) {
      await cluster.zAdd(board, { score: 1, value: member });
      return Number(await cluster.zScore(board, member));
    },
    async keys() {
      const keys = [];
      for (const master of cluster.masters) {
        for await (const page of (await cluster.nodeClient(master)).scanIterator({ COUNT: 1000 })) keys.push(...page);
      }
      return keys;
    },
  };
}

const scorer = library === "ioredis" ? withIoredis() : await withNodeRedis();
for await (const line of createInterface({ input: process.stdin })) {
  for (;;) {
    try {
      if (line === "walk") console.log(String(new Set(await scorer.keys()).size));
      else console.log((await scorer.score(line)) === 1 ? line : "no score");
      break;
    } catch (error) {
      console.error(library, "tries again after", String(error));
      await sleep(100);
    }
  }
}
