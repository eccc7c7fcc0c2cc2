// No job may lack its data. So a request that hands over work must not run behind a failed write of a lower stage.
// The stages are the server's, which can only apply them within a round. Its table of commands does not list them.

/** @typedef {"data" | "scores" | "adds" | "pushes"} Kind */

/** @type {[names: string, kinds: Kind[]][]} */
const groups = [
  ["lpush rpush lpushx rpushx linsert lmove blmove rpoplpush brpoplpush xadd publish spublish", ["pushes"]],
  ["zadd sadd smove", ["adds"]],
  ["eval evalsha fcall", ["data", "adds"]],
  ["zincrby zincrtie geoadd", ["scores"]],
];
const kindsByName = new Map(groups.flatMap(([names, kinds]) => names.split(" ").map((name) => [name, kinds])));

export const stage = { none: 0, data: 1, addsWithData: 2, adds: 3, pushesWithData: 4, pushes: 5 };

/**
 * Returns the stage of a command or block, and the highest that it waits for.
 * @type {(writes: string[]) => [stage: number, awaits: number]} It takes the names of the commands that change data or publish.
 */
export function stagesOf(writes) {
  const kinds = writes.flatMap((name) => kindsByName.get(name) ?? ["data"]);
  const [adds, pushes] = [kinds.includes("adds"), kinds.includes("pushes")];
  let own = kinds.length > 0 ? stage.adds : stage.none;
  if (pushes) own = kinds.every((kind) => kind === "pushes") ? stage.pushes : stage.pushesWithData;
  else if (kinds.includes("data")) own = adds ? stage.addsWithData : stage.data;
  return [own, adds || pushes ? own - 1 : stage.none];
}
