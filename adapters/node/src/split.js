// The commands that node-redis's cluster client sends as one part for each slot.

import { lower, slotOf } from "./table.js";

/** @import {Args} from "./table.js" */

/** The arguments that each has for a key. */
const widths = new Map([["del", 1], ["unlink", 1], ["exists", 1], ["touch", 1], ["mget", 1], ["mset", 2]]);

/**
 * Returns a command's parts, and what makes one reply of theirs. It returns nothing for a command that goes whole.
 * @type {(args: Args) => {parts: Args[], merge: (replies: unknown[]) => unknown} | undefined}
 */
export function split(args) {
  const name = lower(args[0]);
  const width = widths.get(name);
  if (!width || args.length <= 1 + width || (args.length - 1) % width !== 0) return undefined;
  /** @type {Map<number, number[]>} The positions of each slot's keys. */
  const bySlot = new Map();
  for (let at = 1; at < args.length; at += width) {
    const slot = slotOf(args[at] ?? "");
    if (!bySlot.get(slot)?.push(at)) bySlot.set(slot, [at]);
  }
  const groups = [...bySlot.values()];
  /** @type {(replies: unknown[]) => unknown} */
  const merge = (replies) => {
    if (name === "mset") return replies[0];
    if (name !== "mget") return sumOf(replies);
    /** @type {unknown[]} */
    const values = [];
    groups.forEach((positions, i) => positions.forEach((at, j) => (values[at - 1] = /** @type {unknown[]} */ (replies[i])[j])));
    return values;
  };
  return { parts: groups.map((positions) => [name.toUpperCase(), ...positions.flatMap((at) => args.slice(at, at + width))]), merge };
}

/** @type {(counts: unknown[]) => number | string} The sum is a string if the caller's options make one of each count. */
export function sumOf(counts) {
  const total = counts.map(Number).reduce((sum, count) => sum + count);
  return typeof counts[0] === "string" ? String(total) : total;
}
