import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { onTestFinished } from "vitest";

/** A TCP proxy on loopback in front of a node, until the current test ends. */
export class NodeProxy {
  url = "";
  #state: "online" | "offline" | "frozen" = "online";
  readonly #sockets = new Set<Socket>();

  static async start(nodeUrl: string): Promise<NodeProxy> {
    const proxy = new NodeProxy();
    const { hostname, port } = new URL(nodeUrl);
    const server = createServer((client) => {
      const node = connect(Number(port), hostname);
      proxy.#forward(client, node);
      proxy.#forward(node, client);
      proxy.setState(proxy.#state);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    onTestFinished(() => {
      server.close();
      proxy.setState("offline");
    });
    proxy.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return proxy;
  }

  /** `offline` closes every connection. `frozen` keeps them open and delays all data. */
  setState(state: "online" | "offline" | "frozen"): void {
    this.#state = state;
    for (const socket of this.#sockets) {
      socket[({ online: "resume", offline: "destroy", frozen: "pause" } as const)[state]]();
    }
  }

  #forward(source: Socket, destination: Socket): void {
    this.#sockets.add(source);
    source.on("data", (data) => destination.write(data));
    source.on("error", () => destination.destroy());
    source.on("close", () => {
      this.#sockets.delete(source);
      destination.end();
    });
  }
}
