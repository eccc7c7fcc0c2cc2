// A command or block on its way.

import { reach } from "./failures.js";
import { idOfCommand } from "./ids.js";
import { stage, stagesOf } from "./stages.js";
import { changesSettings, lower, slotOf } from "./table.js";
import { isFault, isTooLong, passed, readTooLate, UnknownError, verdictOfReply } from "./verdict.js";
import { pinsOf, slowPin, Wait } from "./wait.js";

/** @import {Stem} from "./ids.js" */
/** @import {Args, Table} from "./table.js" */
/** @import {Verdict} from "./verdict.js" */

/**
 * How the caller wants a reply. An adapter's own requests have bytes.
 * @typedef {{typeMapping?: unknown, abortSignal?: AbortSignal, bytes?: true}} CallOptions
 */

/** @type {(args: Args) => Args} Returns what every attempt sends, whatever the caller then does with its Buffers. */
export const fixed = (args) => args.map((arg) => (Buffer.isBuffer(arg) ? Buffer.from(arg) : arg));

/** The requests of one call: a pipeline, or the parts of a command with keys in several slots. */
export class Batch {
  /** @type {Request[]} */
  requests = [];
  /** @type {Stem} */
  stem = {};

  /** @param {boolean} [endsBlocks] Whether each MULTI in it has its EXEC there too. */
  constructor(endsBlocks = false) {
    this.endsBlocks = endsBlocks;
  }
}

/** A command or a block, which is sent and repeated as a whole. */
export class Request {
  /** @type {number[]} Those of its keys. The first key routes the request, and its ID belongs to that. */
  slots = [];
  /** @type {string | Buffer} */
  #key = "";
  /** @type {number | undefined} The slot whose primary gets a request without keys. Without this, any server will do. */
  route;
  /** @type {number[]} Those in which it keeps its order. */
  partitions = [];
  /** Publishing counts as writing. */
  writes = false;
  isMessage = false;
  /** It only adds data, so a refusal for its size has withheld none. */
  #grows = false;
  stage = stage.none;
  /** If a write of a stage up to this one fails, it must not run behind that. */
  awaits = stage.none;
  /** A brief read has a reply that is cheap to store under an ID. */
  brief = false;
  /** @type {Wait | undefined} */
  wait;
  /** @type {ReturnType<typeof pinsOf>} */
  pins = [];
  /** When the call was made, or the client's earlier commands that it must not see were answered. */
  began = performance.now();
  /** @type {Args | undefined} The command as it was, while it must look for what has overtaken them. */
  unpinned;
  /** @type {(() => unknown) | undefined} This runs it in place of any round. */
  run;
  /** It concerns all keys, so it waits for all earlier calls, and the later ones for it. */
  isBarrier = false;
  /** The adapter's own requests keep no order with the caller's. */
  isOwn = false;
  /** A block waits for its guards. */
  isReady = true;
  isUnderWay = false;

  /** @type {string | undefined} */
  id;
  /** @type {string | undefined} What a brief read may have had when its pipeline, which its caller now repeats, was first sent. */
  earlierId;
  hasCallersId = false;
  inDoubt = false;
  /** A fence is another command under its ID. Only one of the two can run, so either's answer ends the doubt. */
  isFencing = false;
  mayFence = true;
  /** @type {Error | undefined} What it ends with if the fence shows that it has not run. Without this it starts afresh. */
  ifNotRun;
  /** @type {"due" | "run" | "notRun" | undefined} What is known of it since its reply was lost. */
  lookup;
  /** The token of its latest look-up, or zero. */
  watch = 0;
  /** When to stop repeating it. It is set at the first failure. */
  deadline = Infinity;

  settled = false;
  /** @type {Error | undefined} Why it was given up. */
  cause;
  stops = reach.nothing;
  /** It was given up only for an earlier failure. */
  follows = false;
  /** @type {unknown[]} The latest attempt's replies to the commands of a block. */
  queueReplies = [];

  /** @type {(reply: unknown) => void} */
  #resolve = () => undefined;
  /** @type {(error: Error) => void} */
  #reject = () => undefined;
  /** @type {Args[]} Stands before a block's first command if that has no key, and so can't carry the ID. */
  #opener = [];

  /**
   * @param {Args[]} commands
   * @param {CallOptions | undefined} options
   * @param {Batch} [batch]
   * @param {Args[]} [guards] A block has these: an IFUNCHANGED for each watched key.
   */
  constructor(commands, options, batch, guards) {
    this.commands = commands.map(fixed);
    this.options = options;
    this.batch = batch;
    this.guards = guards;
    /** @type {Stem} */
    this.stem = batch?.stem ?? {};
    this.number = batch ? batch.requests.push(this) - 1 : 0;
    /** @type {Promise<unknown>} */
    this.promise = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
  }

  /**
   * Takes note of what the commands do.
   * @param {Table} table
   * @param {string | undefined} id The caller's own.
   * @param {Args} watchedKeys
   */
  classify(table, id, watchedKeys) {
    let changesData = false;
    const staged = [];
    this.#grows = true;
    for (const [i, command] of this.commands.entries()) {
      const { flags, keys = [], args = [] } = table.lookup(command) ?? {};
      if (!flags) continue;
      for (const key of keys) this.#addKey(key, i === 0);
      this.writes ||= flags.has("write") || (keys.length === 0 && changesSettings(args));
      changesData ||= (flags.has("write") && !lower(args[0]).startsWith("flush")) || (keys.length > 0 && !flags.has("readonly"));
      this.#grows &&= flags.has("denyoom") && !flags.has("blocking");
      this.brief = !this.guards && flags.has("fast") && keys.length === 1;
      if (!this.guards && flags.has("blocking") && keys.length > 0) this.wait = Wait.of(args);
      if (this.wait) this.pins = pinsOf(args, keys);
      if (flags.has("pubsub") && lower(args[0]).endsWith("publish") && args[1] !== undefined) {
        [this.writes, this.isMessage, this.route] = [true, !this.guards, slotOf(args[1])];
        staged.push(lower(args[0]));
      } else if (keys.length > 0 && !flags.has("readonly")) {
        staged.push(lower(args[0]));
      }
    }
    [this.stage, this.awaits] = stagesOf(staged);
    for (const key of watchedKeys) this.#addKey(key, false);
    this.writes ||= changesData;
    const [first = []] = this.commands;
    if (this.slots.length > 0 && lower(first[0]) === "once") {
      [this.id, this.writes, this.commands[0]] = [String(first[1]), true, first.slice(2)];
    } else if (id !== undefined && (changesData || (this.writes && this.slots.length > 0))) {
      // The server refuses an ID for a script without keys, which it could not keep from running twice.
      this.id = idOfCommand(id, this.number);
    } else if (id !== undefined && this.brief && this.batch && idOfCommand(id, this.number) !== id) {
      this.earlierId = idOfCommand(id, this.number);
    }
    this.hasCallersId = this.id !== undefined;
  }

  /** @type {(key: string | Buffer, isOfFirstCommand: boolean) => void} */
  #addKey(key, isOfFirstCommand) {
    if (this.slots.length === 0) [this.#key, this.#opener] = [key, isOfFirstCommand ? [] : [["EXISTS", key]]];
    this.slots.push(slotOf(key));
  }

  /** @returns {Args[]} The commands that go on the wire. */
  attempt() {
    if (this.pins.length > 0) return this.pins.map(({ key }) => ["XREVRANGE", key, "+", "-", "COUNT", "1"]);
    if (this.unpinned) return [["TALLOW", "PARK", "POP", String(Math.floor((performance.now() - this.began) * 1000)), "0", ...this.unpinned]];
    if (this.isFencing) return [["ONCE", String(this.id), "EXISTS", this.#key]];
    if (this.lookup === "due") return [["ONCE", String(this.id), "WATCHID", this.#key, String(this.watch)]];
    const commands = this.wait ? [this.wait.apply(this.commands[0] ?? [])] : this.#opener.concat(this.commands);
    const watched = this.isWatched ? ["IFWATCHED", String(this.watch)] : [];
    if (this.id !== undefined) commands[0] = ["ONCE", this.id, ...watched, ...(commands[0] ?? [])];
    return this.guards ? [["MULTI"], ...this.guards, ...commands, ["EXEC"]] : commands;
  }

  /** Whether its attempts go under IFWATCHED. */
  get isWatched() {
    return this.watch !== 0 && this.inDoubt && !this.settled && !this.isFencing;
  }

  /** @param {Set<number>} slots */
  shares(slots) {
    return slots.size > 0 && this.slots.some((slot) => slots.has(slot));
  }

  /** @param {Set<number>} slots */
  mark(slots) {
    for (const slot of this.slots) slots.add(slot);
  }

  /** @param {unknown[]} replies Each pinned stream's newest entry. An error leaves its $ for the XREAD itself to judge. */
  pin(replies) {
    const args = [...(this.commands[0] ?? [])];
    for (const [i, { fromEnd }] of this.pins.splice(0).entries()) {
      if (Array.isArray(replies[i])) args[args.length - fromEnd] = /** @type {Args[]} */ (replies[i])[0]?.[0] ?? "0";
    }
    if (performance.now() - this.began >= slowPin) this.unpinned = this.commands[0];
    this.commands[0] = args;
  }

  /** @param {unknown} reply One that is no fault. Unless it has entries, or says that nobody knows them, the pinned read follows. */
  takeOvertaking(reply) {
    this.unpinned = undefined;
    const ends = reply instanceof Error ? reply.message.startsWith(readTooLate) : reply && typeof reply === "object" && !Buffer.isBuffer(reply);
    if (ends) this.settle(reply);
  }

  /** Has the next attempt end the doubt, if it can. A caller's ID must stay usable. */
  fence() {
    return (this.isFencing = this.inDoubt && this.writes && this.id !== undefined && !this.hasCallersId && this.mayFence);
  }

  /** Has it go on under a new ID, since nothing has changed or can change under this one. */
  startAfresh() {
    [this.inDoubt, this.isFencing, this.mayFence, this.stem.name, this.earlierId] = [false, false, true, undefined, undefined];
  }

  /** @param {unknown} reply The request's answer, which may be an error. */
  settle(reply) {
    this.settled = true;
    if (reply instanceof Error) this.#reject(reply);
    else this.#resolve(this.#opener.length > 0 && Array.isArray(reply) ? reply.slice(1) : reply);
  }

  /** @param {Error} error The one that ends it. A block that was aborted is judged by the reason. */
  noteLimit(error) {
    const { message } = (error.message.startsWith("EXECABORT ") && this.queueReplies.find((reply) => reply instanceof Error)) || error;
    if (verdictOfReply(message) === "tooLarge") this.stops = this.#grows ? reach.handovers : reach.partitions;
    else if (message === passed) this.stops = reach.handovers;
    // It has that stage for the server too, which has not parsed it.
    else if (isTooLong(message) && this.writes && !this.isMessage) [this.stops, this.stage] = [reach.handovers, stage.data];
  }

  /**
   * @param {Error} error It says nothing of earlier attempts.
   * @param {Verdict | "follows"} verdict The latter is for a request that only follows a failure.
   */
  giveUp(error, verdict) {
    const isDoubtful = this.inDoubt && this.writes;
    this.follows = verdict === "follows";
    if (this.follows) this.stops = reach.partitions;
    else if (isDoubtful || isFault(verdict)) this.stops = reach.everything;
    else this.noteLimit(error);
    this.cause = error;
    this.settle(isDoubtful && !(error instanceof UnknownError) ? new UnknownError(this.id, error) : error);
  }
}
