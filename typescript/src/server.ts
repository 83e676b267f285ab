import { once } from "node:events";
import http from "node:http";
import https from "node:https";

export interface Credentials {
  token?: string;
  ca?: Buffer;
}

/** The connections to one gateway or local proxy. */
export class Server {
  readonly #options: https.RequestOptions & { agent: http.Agent };
  readonly #pathPrefix: string = "";

  constructor(
    readonly address: string,
    { token, ca }: Credentials,
  ) {
    if (/^unix:./.test(address)) {
      this.#options = { socketPath: address.slice("unix:".length), agent: new http.Agent({ keepAlive: true }) };
      return;
    }
    if (!/^https?:\/\//.test(address) || !URL.canParse(address)) {
      throw new TypeError(`servers has "${address}", expected a URL such as http://127.0.0.1:7420, or unix:PATH`);
    }
    const { protocol, hostname, port, pathname } = new URL(address);
    const usesTLS = protocol === "https:";
    this.#pathPrefix = pathname.replace(/\/+$/, "");
    this.#options = {
      protocol,
      hostname: hostname.replace(/^\[|\]$/g, ""),
      port,
      agent: usesTLS ? new https.Agent({ keepAlive: true, ca }) : new http.Agent({ keepAlive: true }),
      headers: usesTLS && token ? { authorization: `Bearer ${token}` } : {}, // a token never travels without TLS
    };
  }

  get isLocalProxy(): boolean {
    return this.#options.socketPath !== undefined;
  }

  hasIdleConnection(): boolean {
    return Object.keys(this.#options.agent.freeSockets).length > 0;
  }

  closeIdleConnections(): void {
    for (const socket of Object.values(this.#options.agent.freeSockets).flat()) socket?.destroy();
  }

  /** options.timeout is the longest silence of the connection. */
  startRequest(options: http.RequestOptions & { headers: http.OutgoingHttpHeaders }, body?: Buffer) {
    const headers = { ...this.#options.headers, ...options.headers };
    const outgoing = http.request({ ...this.#options, ...options, headers, path: this.#pathPrefix + options.path });
    outgoing.on("timeout", () => outgoing.destroy(new Error("the connection timed out")));
    outgoing.on("error", () => {}); // after the header, the response's stream fails too
    const response = once(outgoing, "response").then(([incoming]) => incoming as http.IncomingMessage);
    outgoing.end(body);
    return { outgoing, response };
  }
}
