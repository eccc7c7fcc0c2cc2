// Makes a job of each line of input, and prints the line once BullMQ reports that job complete.
import { createInterface } from "node:readline";
import { Queue, QueueEvents, Worker } from "bullmq";

const connection = { url: process.argv[2] };
const queue = new Queue("rewards", { connection, prefix: "{jobs}" });
const events = new QueueEvents("rewards", { connection, prefix: "{jobs}", lastEventId: "0" });
new Worker("rewards", (job) => Promise.resolve(job.name), { connection, prefix: "{jobs}", concurrency: 4 });
events.on("completed", ({ returnvalue }) => console.log(returnvalue));

for await (const line of createInterface(process.stdin)) {
  void queue.add(line, {}, { delay: line.endsWith("0") ? 20 : 0, priority: line.length % 2, removeOnComplete: 10 });
}
