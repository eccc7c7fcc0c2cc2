// What an error says about the attempt that drew it.

/**
 * Only an answer says anything about earlier attempts, and only one that was lost or is partial may have run. One that met a busy
 * server may fare better later. A barred client has no connection that it may use.
 * @typedef {"answer" | "lost" | "partial" | "busy" | "misdated" | "tooLarge" | "noScript" | "refused" | "barred"} Verdict
 */

export const outOfTurn = "TRYAGAIN an earlier request was refused, so this one was not run";
export const readTooLate = "ERR this read of $ has reached its primary too late";
export const passed = "the write was refused, and a later one has run";
export const misdated = /^(?:IDEXPIRED|ERR this request ID) .*\(time (\d+), era (\d+)\)$/;

/** @type {[RegExp, Verdict][]} */
const verdicts = [
  [/^UNKNOWN( |$)/, "lost"],
  [/^((TRYAGAIN|CLUSTERDOWN|LOADING|MOVED)( |$)|ERR max number of clients)/, "busy"],
  [/^IDEXPIRED /, "misdated"],
  [misdated, "misdated"],
  [/^(OOM |ERR (the reply would exceed|(this command|one command or block) can build|too many keys for one reply))/, "tooLarge"],
  [/^ERR (the strings are too long for LCS|internal error|command or MULTI block exceeds)/, "tooLarge"],
  [/^(CROSSSLOT a .*? may take|ERR a block (may (span|have)|across slots (may have|never locks))) /, "tooLarge"],
  [/^ERR Protocol error: .* exceeds the limit of /, "tooLarge"],
  [/^NOSCRIPT /, "noScript"],
  [/^(NOPERM|EXECABORT) /, "refused"],
  [/^(NOAUTH|WRONGPASS) /, "barred"],
];

/** @type {(message: string) => Verdict} */
export function verdictOfReply(message) {
  // A gateway has split the command, and another attempt would fail in the same part.
  const [, cause] = /^UNKNOWN the command was applied to only some of its slots: (.*)/.exec(message) ?? [];
  if (cause && !isFault(verdictOfReply(cause))) return "partial";
  return verdicts.find(([start]) => start.test(message))?.[1] ?? "answer";
}

/** @type {(message: string) => boolean} Finds a refusal for the length of an argument or a value. That is an answer, since every attempt meets it. */
export const isTooLong = (message) => /^ERR (key|member or field|string|script) exceeds maximum allowed size /.test(message);

/** @type {(verdict: string) => boolean} */
export const isFault = (verdict) => ["lost", "busy", "barred"].includes(verdict);

export class UnknownError extends Error {
  /** @type {unknown[] | undefined} The error of a whole pipeline has each command's reply or error. */
  results;

  /**
   * @param {string | undefined} requestId
   * @param {Error} cause
   */
  constructor(requestId, cause) {
    // ioredis runs a script again if it finds that code anywhere in a message.
    super(`UNKNOWN the write with request ID ${String(requestId)} may have run: ${cause.message.replaceAll("NOSCRIPT", "")}`, { cause });
    this.name = "UnknownError";
    this.requestId = requestId;
  }
}
