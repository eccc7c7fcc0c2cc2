// SCAN and its kin, partition by partition, so that a move can't hide one.

import { Request } from "./request.js";
import { sumOf } from "./split.js";
import { lower, slotCount } from "./table.js";
import { UnknownError } from "./verdict.js";

/** @import {Catalog} from "./catalog.js" */
/** @import {CallOptions} from "./request.js" */
/** @import {Args} from "./table.js" */

export const walkNames = new Set(["scan", "keys", "dbsize", "flushall", "flushdb"]);

/** A cursor holds a partition's number above that partition's own cursor, as at the gateway. */
const cursorSpan = 2 ** 32;
const longestScanBatch = 256;

export class Walker {
  #count = 0;

  /** @param {Catalog} catalog */
  constructor(catalog) {
    this.catalog = catalog;
    this.rounds = catalog.rounds;
  }

  /**
   * Returns the reply that one server with all the keys would give.
   * @param {Args} args
   * @param {CallOptions | undefined} options
   */
  async walk(args, options) {
    this.#count = await this.catalog.partitionCount();
    switch (lower(args[0])) {
      case "scan":
        return this.#scan(Number(args[1]), args.slice(2), options);
      case "keys":
        return this.#keys(args.slice(1), options);
      case "dbsize":
        return sumOf(await this.#ask(0, this.#count, args, options));
    }
    // Counting first finds a partition that is down while nothing has changed.
    await this.#ask(0, this.#count, ["DBSIZE"], options);
    const flushed = await this.#ask(0, this.#count, args, options).catch((/** @type {Error} */ error) => {
      throw error instanceof UnknownError ? error : new UnknownError(undefined, error);
    });
    return flushed[0];
  }

  /** @type {(pattern: Args, options: CallOptions | undefined) => Promise<Args>} */
  async #keys(pattern, options) {
    /** @type {Map<string, string | Buffer>} */
    const keys = new Map();
    let cursor = 0;
    do {
      const [next, page] = await this.#scan(cursor, ["MATCH", ...pattern, "COUNT", "1000"], options);
      for (const key of page) keys.set(key.toString("latin1"), key);
      cursor = Number(next);
    } while (cursor !== 0);
    return [...keys.values()];
  }

  /** @type {(cursor: number, words: Args, options: CallOptions | undefined) => Promise<[string | Buffer, Args]>} */
  async #scan(cursor, words, options) {
    let [partition, inner] = [Math.floor(cursor / cursorSpan), cursor % cursorSpan];
    if (!(partition >= 0 && partition < this.#count)) throw this.rounds.library.error("ERR invalid cursor");
    const wanted = Number(words.find((_, i) => i % 2 === 1 && lower(words[i - 1]) === "count") ?? 10);
    /** @type {Args} */
    let keys = [];
    // A partition may have far fewer keys than are wanted, so ever more are asked at once.
    for (let batch = 1; ; batch = Math.min(4 * batch, longestScanBatch)) {
      const pages = await this.#ask(partition, Math.min(batch, this.#count - partition), ["SCAN", String(inner), ...words], options);
      for (const [after, page] of /** @type {[string | Buffer, Args][]} */ (pages)) {
        keys = keys.concat(page);
        inner = Number(after);
        if (inner === 0) partition++;
        if (inner !== 0 || keys.length >= wanted || partition === this.#count) {
          const next = String((partition % this.#count) * cursorSpan + inner);
          return [typeof after === "string" ? next : Buffer.from(next), keys];
        }
      }
    }
  }

  /** @type {(first: number, length: number, args: Args, options: CallOptions | undefined) => Promise<unknown[]>} */
  #ask(first, length, args, options) {
    const replies = Array.from({ length }, (_, i) => {
      const request = new Request([["TALLOW", "PARTITION", String(first + i), ...args]], options);
      request.slots = [Math.ceil(((first + i) * slotCount) / this.#count)];
      request.writes = lower(args[0]).startsWith("flush");
      return this.rounds.addOwn(request);
    });
    return Promise.all(replies);
  }
}
