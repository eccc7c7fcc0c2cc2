// The time of a blocking command. It is spent in rounds, since it may outlast a request ID.

import { lower, optionAt } from "./table.js";

/** @import {Args} from "./table.js" */

/** The ID of a round with a timeout of its own ends with that, so that a repeat of the call can send the same command. */
const roundLength = /^\d+-~\d+~.*\.\d+w(\d+)$/;

/** Pins that take longer may be a new primary's, and lie behind entries that it has taken since the call began. Only it knows those, by the call's age. */
export const slowPin = 10;

export class Wait {
  /** @type {number | undefined} */
  #endsAt;
  /** @type {number | undefined} The present round's timeout, unless that is the caller's. */
  #length;
  isLast = true;

  /**
   * @param {number} fromEnd Where the timeout is among the arguments.
   * @param {number} unit The milliseconds in its unit.
   * @param {number} timeout In milliseconds.
   */
  constructor(fromEnd, unit, timeout) {
    this.fromEnd = fromEnd;
    this.unit = unit;
    this.timeout = timeout;
  }

  /**
   * Returns nothing for a command that will not wait, as for a mistake in its timeout.
   * @param {Args} args
   */
  static of(args) {
    const name = lower(args[0]);
    const readsStreams = name.startsWith("xread");
    const at = readsStreams ? optionAt(args, "block") + 1 : name.endsWith("mpop") ? 1 : args.length - 1;
    const [count, unit] = [Number(String(args[at]).trim() || NaN), readsStreams ? 1 : 1000];
    const waits = count >= 0 && count < 1e12 && (!readsStreams || at < optionAt(args, "streams"));
    return waits ? new Wait(args.length - at, unit, count * unit || Infinity) : undefined;
  }

  /** @param {string} id A caller's ID can't be renewed, so it has one round. */
  resume(id) {
    this.#endsAt ??= performance.now() + this.timeout;
    const [, length] = roundLength.exec(id) ?? [];
    if (length) this.#length = Number(length);
  }

  /**
   * Returns the end of the round's ID.
   * @param {number} longest
   */
  beginRound(longest) {
    const [now, isFirst] = [performance.now(), this.#endsAt === undefined];
    const left = (this.#endsAt ??= now + this.timeout) - now;
    this.isLast = left <= longest;
    if (this.isLast && (isFirst || left === Infinity)) return "";
    this.#length = Math.max(Math.ceil(Math.min(left, longest)), 1);
    return `w${String(this.#length)}`;
  }

  /** @type {(args: Args) => Args} Returns the command for the present round. */
  apply(args) {
    const length = this.#length;
    return length === undefined ? args : args.map((arg, i) => (i === args.length - this.fromEnd ? String(length / this.unit) : arg));
  }

  get roundTime() {
    return this.#length ?? this.timeout;
  }

  /** Whether the caller still means to wait. */
  get hasTime() {
    return performance.now() < (this.#endsAt ?? 0);
  }
}

/**
 * Finds each $ of an XREAD. A repeat of that would skip the entries that came meanwhile, so it is first replaced with its stream's newest ID.
 * @type {(args: Args, keys: Args) => {key: string | Buffer, fromEnd: number}[]}
 */
export const pinsOf = (args, keys) =>
  keys.map((key, i) => ({ key, fromEnd: keys.length - i })).filter(({ fromEnd }) => lower(args[0]) === "xread" && String(args.at(-fromEnd)) === "$");
