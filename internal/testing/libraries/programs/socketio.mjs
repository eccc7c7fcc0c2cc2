// Has one socket.io server send each line of input to a room, and prints what a player at another server hears.
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { createAdapter } from "@socket.io/redis-adapter";
import { Redis } from "ioredis";
import { Server } from "socket.io";
import { io } from "socket.io-client";

const [url = "", port] = process.argv.slice(2);
const newServer = () => new Server({ adapter: createAdapter(new Redis(url), new Redis(url)) });
const http = createServer().listen(Number(port), "127.0.0.1");
await once(http, "listening");
newServer().attach(http).on("connection", (socket) => socket.join("guild"));
io(`ws://127.0.0.1:${port}`, { transports: ["websocket"] }).on("chat", console.log);

const sender = newServer();
for await (const line of createInterface(process.stdin)) {
  sender.to("guild").emit("chat", line);
}
