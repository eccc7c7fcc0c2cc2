// Lets the Go tests drive ioredis and node-redis. See order in ../drivers_test.go for the protocol.

import { once } from "node:events";
import { createInterface } from "node:readline";
import { inspect } from "node:util";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster, defineScript, RESP_TYPES, WatchError } from "redis";
import * as forIoredis from "./src/ioredis.js";
import * as forNodeRedis from "./src/node-redis.js";

/** @typedef {{host: string, port: number}} Address */
/** @typedef {[name: string, key: string, ...rest: string[]]} Command */
/** @typedef {{Kind: string, Key: string, ID: string, IDs: string[] | null, Commands: Command[] | null}} Order */
/** @typedef {Record<string, (key: string, commands: Command[]) => Promise<unknown[]>>} Driver */

/** @type {(text: string) => unknown} */
const parse = (text) => JSON.parse(text);
/** @type {(address: string) => Address} */
const split = (address) => ({ host: address.replace(/:\d+$/, ""), port: Number(address.replace(/^.*:/, "")) });
/** @type {(error: Error) => void} */
const logError = (error) => console.error(error.message);
/** @type {(value: unknown) => string} */
const show = (value) => (value instanceof Error ? `${value.constructor.name} ${value.message}` : inspect(value, { depth: 9 }).replace(/^ +at .*\n/gm, ""));

const [library, mode, seedText = "", proxyJSON = "{}", timeoutText, username, password] = process.argv.slice(2);
const login = username ? { username, password } : {};
const [isCluster, seed, timeout] = [mode === "cluster", split(seedText), Number(timeoutText)];
const proxies = Object.fromEntries(Object.entries(/** @type {Record<string, string>} */ (parse(proxyJSON))).map(([node, proxy]) => [node, split(proxy)]));

// This program's clock is an hour behind.
const realNow = Date.now;
Date.now = () => realNow() - 3_600_000;

/** @type {string[]} The IDs of the current order's commands. */
let commandIds = [];
/** @type {(commands: Command[], queue: (command: Command) => unknown) => void} */
const queueAll = (commands, queue) =>
  commands.forEach((command, i) => (commandIds[i] ? forIoredis.withRequestId(commandIds[i], () => queue(command)) : queue(command)));

/** @type {(on: object, key: string) => unknown} */
const runOwnScript = (on, key) => /** @type {{own(key: string): unknown}} */ (on).own(key);

/** @type {(push: (value: Buffer) => Promise<unknown>) => Promise<unknown[]>} */
function pushLetters(push) {
  const scratch = Buffer.alloc(1);
  return Promise.all(["A", "B", "C"].map((letter) => push(scratch.fill(letter))));
}

/** @type {(options?: import("ioredis").RedisOptions) => Redis} */
function connectIoredis(options = {}) {
  const { keyPrefix, enableAutoPipelining, lazyConnect, ...redisOptions } = { ...login, ...options };
  const client = isCluster ? new Cluster([seed], { natMap: proxies, keyPrefix, enableAutoPipelining, lazyConnect, redisOptions }) : new Redis({ ...seed, ...login, ...options });
  return /** @type {Redis} */ (client).on("error", logError);
}

/** @type {(client: Redis, key: string) => Promise<unknown[]>} */
async function tourIoredis(client, key) {
  const replies = await Promise.all([
    client.del(`${key}text`, `${key}hash`, `${key}board`, `${key}list`, `${key}count`).then(() => "emptied"),
    client.set(`${key}text`, Buffer.from([255, 0]), "EX", 600),
    client.getBuffer(`${key}text`),
    client.hset(`${key}hash`, { level: 3 }),
    client.hgetall(`${key}hash`),
    client.zadd(`${key}board`, 1.5, "alice", 2, "bob"),
    client.zincrby(`${key}board`, 1, "alice"),
    client.zpopmax(`${key}board`),
    client.zmpop(1, `${key}board`, "MIN"),
    client.incr(`${key}hash`).catch(show),
    client.lpop(`${key}list`),
  ]);
  const later = [
    await client.pipeline().rpush(`${key}list`, "a", "b").ping().lrange(`${key}list`, 0, -1).lpop(`${key}list`).exec(),
    await client.multi().incr(`${key}count`).hgetall(`${key}hash`).getBuffer(`${key}text`).exec(),
    await client.multi().incr(`${key}count`).call("INCR", `${key}count`, "extra").exec().catch(show),
  ];
  await client.quit();
  return [...replies, ...later];
}

/** @type {() => Driver} */
function ioredis() {
  const client = forIoredis.adapt(connectIoredis(), { timeout });
  /** @type {(batch: import("ioredis").ChainableCommander, commands: Command[]) => Promise<unknown[]>} */
  const run = async (batch, commands) => {
    queueAll(commands, (command) => batch.call(...command));
    return (await batch.exec())?.map(([error, reply]) => error ?? reply) ?? ["conflict"];
  };
  return {
    calls: (_, commands) => Promise.all(commands.map(([name, ...args]) => client.call(name, ...args).catch((/** @type {Error} */ error) => error))),
    pipeline: (_, commands) => run(client.pipeline(), commands),
    block: (_, commands) => run(client.multi(), commands),
    async watched(key, [between, ...commands]) {
      await client.watch(key);
      if (between) await client.call(...between);
      return run(client.multi(), commands);
    },
    async walk() {
      const scanned = [];
      let cursor = "0";
      do {
        const [next, keys] = await client.scan(cursor, "COUNT", 7);
        scanned.push(...keys);
        cursor = next;
      } while (cursor !== "0");
      return [new Set(scanned).size, (await client.keys("*")).length, await client.dbsize()];
    },
    flush: async () => [await client.flushall()],
    delete: async (_, [keys = []]) => [await client.del(...keys)],
    race: async (_, commands) => [await Promise.race(commands.map((command) => client.call(...command)))],
    reuse: (key) => pushLetters((value) => client.call("RPUSH", key, value)),
    async derived(key) {
      const derived = isCluster ? /** @type {Cluster} */ (/** @type {unknown} */ (client)).nodes("master") : [client.duplicate()];
      return Promise.all([...derived, ...derived.map((each) => each.duplicate())].map((each) => each.incr(key)));
    },
    async worker(key, commands) {
      await client.ping();
      const [own = client] = isCluster ? /** @type {Cluster} */ (/** @type {unknown} */ (client)).nodes("master") : [];
      const worker = own.duplicate({ username: commands[0]?.[0], password: commands[0]?.[1] }).on("error", logError);
      const refusal = await worker.set(key, 1).catch((/** @type {Error} */ error) => error);
      const [job] = await Promise.all([worker.blpop(key, 0), client.rpush(key, "job")]);
      const last = worker.blpop(key, 0).catch(() => null);
      await client.exists(key);
      worker.disconnect();
      return [refusal, job?.[1], await last];
    },
    async blockAsSocketFails(key, commands) {
      await client.exists(key);
      client.disconnect(true);
      await once(client, "reconnecting");
      client.once("connect", () => {
        const { stream } = client;
        const write = stream.write.bind(stream);
        stream.write = (bytes) => (String(bytes).includes("ONCE") ? !stream.destroy() : write(bytes));
      });
      return run(client.multi(), commands);
    },
    async blockBeforeReady(key, commands) {
      await client.exists(key);
      const info = client.info.bind(client);
      return new Promise((resolve) => {
        /** @type {(callback: () => void) => Promise<string>} */
        const checkReady = (callback) => {
          resolve(run(client.multi(), commands));
          return info(callback);
        };
        Object.assign(client, { info: checkReady }).disconnect(true);
      });
    },
    async subscribeBehind(key) {
      const other = forIoredis.adapt(connectIoredis({ protocol: 2 }), { timeout });
      return (await Promise.all([other.incr(key), other.subscribe(key)])).slice(0, 1);
    },
    async resubscribe(key) {
      await client.subscribe(key);
      client.call("BLPOP", key, 0).catch(logError);
      return new Promise((resolve) => client.once("message", (_, message) => resolve([message])));
    },
    async disconnect(key) {
      const counts = [];
      // The library is ready after a PING, and may be after a read. Without either it is sure not to be.
      for (const first of ["ping", "get", undefined]) {
        const other = client.duplicate().on("error", logError);
        if (first) await other.call(first, key);
        const counted = other.incr(key);
        other.disconnect();
        counts.push(await counted);
      }
      return counts;
    },
    async script(key, commands) {
      client.defineCommand("own", { numberOfKeys: 1, lua: commands[0]?.[1] ?? "" });
      return [await runOwnScript(client, key)];
    },
    scriptInBlock(key, commands) {
      if (!("own" in client)) client.defineCommand("own", { numberOfKeys: 1, lua: commands[0]?.[1] ?? "" });
      const block = client.multi();
      runOwnScript(block, key);
      return run(block, []);
    },
    async scripts(key, commands) {
      client.defineCommand("own", { numberOfKeys: 1, lua: commands[0]?.[1] ?? "" });
      const [alone, pipeline] = [await runOwnScript(client, key), client.pipeline()];
      queueAll([...commands, ...commands], () => runOwnScript(pipeline, key));
      return [alone, ...(await run(pipeline, []))];
    },
    async compare(key) {
      /** @type {import("ioredis").RedisOptions[]} */
      const variants = [{}, { keyPrefix: "game:", enableAutoPipelining: true }, { protocol: 2, stringNumbers: true }, { replyMapping: "resp3" }];
      // The first call makes the connection, whose events must not inherit its ID.
      const lazy = forIoredis.adapt(connectIoredis({ lazyConnect: true }));
      const counted = new Promise((resolve) => lazy.once("ready", () => resolve(lazy.incr(`${key}ready`).catch(show))));
      await forIoredis.withRequestId("malformed", () => lazy.get(key));
      const tours = ["1", String(await counted)];
      lazy.disconnect();
      for (const options of variants) {
        const counter = `${options.keyPrefix ?? ""}${key}count`;
        tours.push(show(await tourIoredis(connectIoredis(options), key)));
        await client.del(counter);
        tours.push(show(await tourIoredis(forIoredis.adapt(connectIoredis(options)), key)));
        tours.push("1", String(await client.exists(counter)));
      }
      return tours;
    },
  };
}

/** @typedef {import("redis").RedisClientType} NodeRedis */

/** @type {(options?: object) => Promise<NodeRedis>} */
function connectNodeRedis(options = {}) {
  const client = isCluster
    ? createCluster({ ...options, defaults: login, rootNodes: [{ socket: seed }], nodeAddressMap: proxies })
    : createClient({ ...options, ...login, socket: seed });
  return /** @type {NodeRedis} */ (client).on("error", logError).connect();
}

/** @type {(client: NodeRedis, key: string) => Promise<unknown[]>} */
async function tourNodeRedis(client, key) {
  await client.del([`${key}text`, `${key}hash`, `${key}board`, `${key}list`, `${key}count`]);
  const replies = await Promise.all([
    client.set(`${key}text`, Buffer.from([255, 0]), { expiration: { type: "EX", value: 600 } }),
    client.withTypeMapping({ [RESP_TYPES.BLOB_STRING]: Buffer }).get(`${key}text`),
    client.hSet(`${key}hash`, { level: 3 }),
    client.hGetAll(`${key}hash`),
    client.zAdd(`${key}board`, [{ score: 1.5, value: "alice" }, { score: 2, value: "bob" }]),
    client.zIncrBy(`${key}board`, 1, "alice"),
    client.zPopMax(`${key}board`),
    client.zmPop(`${key}board`, "MIN"),
    client.incr(`${key}hash`).catch(show),
    client.lPop(`${key}list`),
    client.ping(),
  ]);
  const later = [
    await client.multi().rPush(`${key}list`, ["a", "b"]).lRange(`${key}list`, 0, -1).lPop(`${key}list`).execAsPipeline(),
    await client.multi().incr(`${key}count`).hGetAll(`${key}hash`).exec(),
    await client.multi().hLen(`${key}hash`).incr(`${key}hash`).exec().catch(show),
    await client.mSet({ "spread:a": "1", "spread:b": "2" }),
    await client.del(["spread:a", "spread:b"]),
  ];
  await client.close();
  return [...replies, ...later];
}

/** @type {() => Promise<Driver>} */
async function nodeRedis() {
  const client = forNodeRedis.adapt(await connectNodeRedis(), { timeout });
  const cluster = /** @type {import("redis").RedisClusterType} */ (/** @type {unknown} */ (client));
  /** @type {(command: Command) => Promise<unknown>} */
  const call = (command) => (isCluster ? cluster.sendCommand(command[1], false, command) : client.sendCommand(command));
  /** @type {(commands: Command[], on?: NodeRedis) => {exec(): Promise<unknown[]>, execAsPipeline(): Promise<unknown[]>}} */
  const batch = (commands, on = client) => {
    const multi = on.multi();
    queueAll(commands, (command) => multi.sendCommand(command));
    return multi;
  };
  /** @type {(error: Error) => unknown[]} */
  const stopped = (error) => [error instanceof WatchError ? "conflict" : error];
  /** @type {(commands: Command[]) => Promise<NodeRedis>} */
  const withScript = async (commands) => {
    const own = defineScript({
      SCRIPT: commands[0]?.[1] ?? "",
      NUMBER_OF_KEYS: 1,
      parseCommand: (/** @type {import("redis").CommandParser} */ parser, /** @type {string} */ name) => parser.pushKey(name),
      transformReply: String,
    });
    return forNodeRedis.adapt(await connectNodeRedis({ scripts: { own } }), { timeout });
  };
  return {
    calls: (_, commands) => Promise.all(commands.map((command) => call(command).catch((/** @type {Error} */ error) => error))),
    pipeline: (_, commands) => batch(commands).execAsPipeline(),
    wholePipeline: (_, commands) => batch(commands).execAsPipeline(),
    behind(_, [first = ["", ""], ...commands]) {
      call(first).catch(() => undefined);
      return batch(commands).execAsPipeline();
    },
    block: (_, commands) => batch(commands).exec(),
    async watched(key, [between, ...commands]) {
      await (isCluster ? call(["WATCH", key]) : client.watch(key));
      if (between) await call(between);
      return batch(commands).exec().catch(stopped);
    },
    async watchedAtNode(key, [between, ...commands]) {
      const node = /** @type {NodeRedis} */ (await cluster.getNodeClientForKey(key));
      await node.watch(key);
      if (between) await call(between);
      return batch(commands, node).exec().catch(stopped);
    },
    async watchedAtNodeOnly(key, [between, ...commands]) {
      await (await cluster.getNodeClientForKey(key)).watch(key);
      if (between) await call(between);
      return batch(commands).exec().catch(stopped);
    },
    delete: async (_, [keys = []]) => [await client.del(keys)],
    race: async (_, commands) => [await Promise.race(commands.map(call))],
    reuse: (key) => pushLetters((value) => client.rPush(key, value)),
    async subscribeBehind(key) {
      const other = forNodeRedis.adapt(await connectNodeRedis({ RESP: 2 }), { timeout });
      return (await Promise.all([other.incr(key), other.subscribe(key, () => undefined)])).slice(0, 1);
    },
    resubscribe: (key) => new Promise((resolve) => void client.subscribe(key, (message) => resolve([message])).then(() => client.blPop(key, 0)).catch(logError)),
    async derived(key) {
      const listed = isCluster ? await Promise.all(cluster.masters.map(async (master) => master.client?.incr(key))) : [];
      const own = isCluster ? /** @type {NodeRedis} */ (await cluster.getNodeClientForKey(key)) : client;
      const duplicate = await own.duplicate().on("error", logError).connect();
      const pool = own.createPool({ maximum: 1, acquireTimeout: 0 }).on("error", logError);
      await pool.connect();
      const other = forIoredis.withRequestId("malformed", () => pool.get(key)); // the next waits for its client
      return (await Promise.all([other, pool.incr(key), pool.multi().incr(`${key}block`).exec(), own.incr(key), duplicate.incr(key)])).slice(1).concat(listed.map(Number));
    },
    async worker(key, commands) {
      const own = isCluster ? /** @type {NodeRedis} */ (await cluster.getNodeClientForKey("elsewhere")) : client;
      const worker = await own.duplicate({ username: commands[0]?.[0], password: commands[0]?.[1] }).on("error", logError).connect();
      const refusal = await worker.set(key, "1").catch((/** @type {Error} */ error) => error);
      const [job] = await Promise.all([worker.blPop(key, 0), client.rPush(key, "job")]);
      const last = worker.blPop(key, 0).catch(() => null);
      await client.exists(key);
      worker.destroy();
      return [refusal, job?.element, await last];
    },
    script: async (key, commands) => [await runOwnScript(await withScript(commands), key)],
    async scriptInBlock(key, commands) {
      const block = (await withScript(commands)).multi();
      runOwnScript(block, key);
      return block.exec();
    },
    async blocksAtNode(key, [between, ...commands]) {
      const node = /** @type {NodeRedis} */ (await cluster.getNodeClientForKey(key));
      await node.watch(key);
      if (between) await call(between);
      const replies = [];
      for (const command of commands) replies.push(...(await batch([command], node).exec().catch(stopped)));
      return replies;
    },
    async walk() {
      const scanned = [];
      for await (const keys of client.scanIterator({ COUNT: 7 })) scanned.push(...keys);
      return [new Set(scanned).size, (await client.keys("*")).length, await client.dbSize()];
    },
    flush: async () => [await client.flushAll()],
    async scripts(key, commands) {
      const scripted = await withScript(commands);
      const [alone, multi] = [await runOwnScript(scripted, key), scripted.multi()];
      queueAll([...commands, ...commands], () => runOwnScript(multi, key));
      return [alone, ...(await multi.execAsPipeline())];
    },
    async compare(key) {
      const typeMapping = { [RESP_TYPES.NUMBER]: String, [RESP_TYPES.MAP]: Map };
      const tours = [];
      for (const options of [{}, { keyPrefix: "game:" }, { RESP: 2 }, { commandOptions: { typeMapping } }]) {
        tours.push(show(await tourNodeRedis(await connectNodeRedis(options), key)));
        await client.del(`${options.keyPrefix ?? ""}${key}count`);
        tours.push(show(await tourNodeRedis(forNodeRedis.adapt(await connectNodeRedis(options)), key)));
        tours.push("1", String(await client.exists(`${options.keyPrefix ?? ""}${key}count`)));
      }
      return tours;
    },
  };
}

const driver = library === "ioredis" ? ioredis() : await nodeRedis();
for await (const line of createInterface({ input: process.stdin })) {
  const { Kind, Key, ID, IDs, Commands } = /** @type {Order} */ (parse(line));
  commandIds = IDs ?? [];
  const work = async () => (await driver[Kind]?.(Key, Commands ?? [])) ?? [];
  const replies = await (ID ? forIoredis.withRequestId(ID, work) : work()).catch((/** @type {Error} */ error) => [error]);
  /** @type {(reply: unknown) => string} */
  const text = (reply) => (reply instanceof forIoredis.UnknownError ? `unknown ${String(reply.requestId)}` : reply instanceof Error ? `-${reply.message}` : String(reply));
  console.log(JSON.stringify(replies.map(text)));
}
process.exit(0);
