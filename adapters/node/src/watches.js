// What a connection would keep for WATCH. The guards travel in the block, so it can be repeated on any connection.

import { slotOf } from "./table.js";

/** @import {Args} from "./table.js" */

/**
 * One WATCH. It is kept if a block on another slot was refused for it, and then awaits the next block on its own.
 * @typedef {{keys: Args, guards: Promise<Args[]>, owner: object, isKept?: boolean, hasEnded?: boolean}} Watch
 */

/** The watches of a client, and of its nodes' clients, which are their owners. */
export class Watches {
  /** @type {readonly Watch[]} The array is replaced and never changed, so a block can hold those that came before it. */
  current = [];

  /** @param {Watch} watch */
  add(watch) {
    this.current = [...this.current.filter((each) => !each.hasEnded), watch];
  }

  /** @param {(watch: Watch) => boolean} matches */
  drop(matches) {
    this.current = this.current.filter((each) => !each.hasEnded && !matches(each));
  }
}

/**
 * Reports whether a block must respect a watch. The library gives a cluster's client and a node's one connection to that node.
 * @type {(watch: Watch, owner: object, slot: number | undefined, serverOf: (slot: number) => string) => boolean}
 */
export function concerns(watch, owner, slot, serverOf) {
  const own = slotOf(watch.keys[0] ?? "");
  if (watch.isKept) return own === slot;
  return watch.owner === owner || (slot !== undefined && serverOf(own) === serverOf(slot));
}
