// Takes the steps of a transaction that adds 1 to a wallet, one for each line of its input, with the defaults of ioredis.
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const wallet = "{event}wallet";
const [host, port] = process.argv.slice(2);
const cluster = new Cluster([{ host, port: Number(port) }]).on("error", () => undefined);

let seen = 0;
for await (const step of createInterface({ input: process.stdin })) {
  try {
    if (step === "watch") await cluster.watch(wallet);
    else if (step === "read") seen = Number(await cluster.get(wallet));
    else if ((await cluster.multi().set(wallet, seen + 1).exec()) === null) throw new Error("a conflict");
    console.log("done");
  } catch (error) {
    console.log("failed:", String(error));
  }
}
cluster.disconnect();
