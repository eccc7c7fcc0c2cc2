// What a client learns from any server: the commands, the time, and how the cluster is set up.

import { Table } from "./table.js";

/** @import {Rounds} from "./rounds.js" */
/** @import {Args} from "./table.js" */

/** How often a busy client asks again. */
const tableLife = 60_000;
/** How soon it does so for a name that it lacks, which an upgrade may have brought. */
const unknownNameDelay = 1000;

export class Catalog {
  /** @type {Table | undefined} */
  #table;
  #learnedAt = -Infinity;

  /** @param {Rounds} rounds */
  constructor(rounds) {
    this.rounds = rounds;
  }

  /**
   * Returns the server's commands. It waits for them only if it has none, or none with one of these names.
   * @param {Args[]} commands
   */
  table(commands) {
    const [table, age] = [this.#table, performance.now() - this.#learnedAt];
    if (!table || (age > unknownNameDelay && !commands.every((command) => table.lookup(command)))) return this.#learn();
    if (age > tableLife) this.#learn().catch(() => undefined);
    return table;
  }

  /** Asks a node once, since the count never changes. */
  async partitionCount() {
    return (this.rounds.partitionCount ||= partitionCountIn(/** @type {Buffer} */ (await this.rounds.ask("TALLOW", "ROUTES", "0"))));
  }

  async #learn() {
    const { rounds } = this;
    this.#learnedAt = performance.now(); // so that no other call starts the same
    await rounds.servers.fetchRoutes();
    // A user may lack the right to ask these.
    const extras = Promise.allSettled([
      rounds.ask("TALLOW", "TIME").then((time) => Number(time) > 0 && rounds.setTime(Number(time))),
      rounds.ask("INFO", "tallow", "gateway").then((info) => {
        rounds.retention = Number(/cluster_id_retention_milliseconds:(\d+)/.exec(String(info))?.[1]) || rounds.retention;
        rounds.partitionCount ||= Number(/cluster_partitions:(\d+)/.exec(String(info))?.[1] ?? 0);
      }),
      ...(rounds.library.cluster ? [this.partitionCount()] : []),
    ]);
    const [commands] = await Promise.all([rounds.ask("COMMAND"), extras]);
    this.#learnedAt = performance.now();
    return (this.#table = new Table(commands));
  }
}

/**
 * The count is the fifth varint of the reply to TALLOW ROUTES, and has three bytes at most.
 * @type {(routes: Buffer) => number}
 */
function partitionCountIn(routes) {
  let [ended, count, shift] = [0, 0, 0];
  for (const byte of routes) {
    if (ended === 4) [count, shift] = [count | ((byte & 0x7f) << shift), shift + 7];
    if (byte < 0x80 && ++ended === 5) break;
  }
  return count;
}
