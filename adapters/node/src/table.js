// What the server's COMMAND table says about a command: its keys, and whether it writes.

/** @typedef {readonly (string | Buffer)[]} Args */
/** @typedef {{flags: Set<string>, first: number, last: number, step: number, hasSubcommands: boolean}} Spec */
/** @typedef {[name: unknown, arity: unknown, flags: Iterable<unknown>, first: unknown, last: unknown, step: unknown, ...rest: Iterable<unknown>[]]} Entry */

export const slotCount = 16384;

const wrapperWidths = new Map([["once", 2], ["ifversion", 2], ["strict", 1]]);

/** @type {(word: unknown) => string} */
export const lower = (word) => String(word).toLowerCase();

const settingChanges = ["acl setuser", "acl deluser", "script flush", "function load", "function delete", "function flush", "function restore"];

/** @type {(args: Args) => boolean} Finds the commands that could undo a later one, although no flag says that they write. */
export const changesSettings = (args) => settingChanges.includes(`${lower(args[0])} ${lower(args[1])}`);

export class Table {
  /** @type {Map<string, Spec>} */
  #specs = new Map();

  /** @param {unknown} reply The reply to COMMAND. */
  constructor(reply) {
    this.#add(reply);
  }

  /** @param {unknown} entries */
  #add(entries) {
    for (const [name, , flags, first, last, step, , , , subcommands = []] of /** @type {Entry[]} */ (entries)) {
      this.#specs.set(String(name), {
        flags: new Set([...flags].map(String)),
        first: Number(first),
        last: Number(last),
        step: Number(step),
        hasSubcommands: [...subcommands].length > 0,
      });
      this.#add(subcommands);
    }
  }

  /**
   * Returns a command's flags and keys, and its arguments without the wrappers. If only some keys are movable, the fixed ones stand for them.
   * @param {Args} args
   * @returns {{flags: Set<string>, keys: Args, args: Args} | undefined}
   */
  lookup(args) {
    const name = lower(args[0]);
    const width = wrapperWidths.get(name);
    if (width && width < args.length) return this.lookup(args.slice(width));
    let spec = this.#specs.get(name);
    if (spec?.hasSubcommands && args.length > 1) spec = this.#specs.get(`${name}|${lower(args[1])}`);
    return spec && { flags: spec.flags, keys: keysOf(spec, name, args), args };
  }
}

/**
 * Returns the position of an option of XREAD or XREADGROUP, or else the end. A group or a consumer may have its name too.
 * @type {(args: Args, option: string) => number}
 */
export function optionAt(args, option) {
  let at = 1;
  while (at < args.length && lower(args[at]) !== option) at += lower(args[at]) === "group" ? 3 : 1;
  return at;
}

/** @type {(spec: Spec, name: string, args: Args) => Args} */
function keysOf({ flags, first, last, step }, name, args) {
  if (flags.has("pubsub")) return []; // a channel is no key
  if (first > 0) return args.slice(first, (last < 0 ? args.length + last : last) + 1).filter((_, i) => i % step === 0);
  if (!flags.has("movablekeys")) return [];
  if (name.startsWith("xread")) {
    const rest = args.slice(optionAt(args, "streams") + 1);
    return rest.slice(0, rest.length / 2);
  }
  // The keys follow their count. A script or a timeout may come before that.
  const [countAt, stride] = [/^(eval|fcall|b)/.test(name) ? 2 : 1, name === "msetex" ? 2 : 1];
  const count = Math.max(Number(String(args[countAt])) || 0, 0);
  return args.slice(countAt + 1, countAt + 1 + count * stride).filter((_, i) => i % stride === 0);
}

const crcTable = Uint16Array.from({ length: 256 }, (_, byte) => {
  let crc = byte << 8;
  for (let bit = 0; bit < 8; bit++) crc = crc & 0x8000 ? (crc << 1) ^ 0x1021 : crc << 1;
  return crc;
});

/**
 * Returns a key's slot. The two libraries keep their own functions for this private.
 * @type {(key: string | Buffer) => number}
 */
export function slotOf(key) {
  const bytes = typeof key === "string" ? Buffer.from(key) : key;
  const open = bytes.indexOf(0x7b);
  const close = open < 0 ? -1 : bytes.indexOf(0x7d, open);
  let crc = 0;
  for (const byte of close > open + 1 ? bytes.subarray(open + 1, close) : bytes) {
    crc = ((crc << 8) & 0xffff) ^ (crcTable[(crc >> 8) ^ byte] ?? 0);
  }
  return crc % slotCount;
}
