import { createHash } from "node:crypto";
import type { IncomingMessage } from "node:http";
import type { File, Mode } from "./model.js";
import type { Request, Transport } from "./transport.js";

const textDecoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** A retry continues the same version, after the bytes that have arrived. */
export async function fetchFile(transport: Transport, path: string, request: Request): Promise<File> {
  let chunks: Buffer[] = [];
  let byteCount = 0;
  let maxByteCount = 0;
  let file: File | undefined;

  // Each yield is progress, which restarts the timeout.
  async function* download(response: IncomingMessage) {
    const { headers } = response;
    if (request.query && headers["cutlog-position"]) request.query = { at: String(headers["cutlog-position"]) };
    const size = Number(headers["cutlog-size"]);
    byteCount = response.statusCode === 206 ? (request.rangeStart ?? 0) : 0;
    chunks = [Buffer.concat(chunks, byteCount)];
    for await (const chunk of response as AsyncIterable<Buffer>) {
      chunks.push(chunk);
      byteCount += chunk.length;
      request.rangeStart = byteCount - 1; // a server refuses the empty range after a complete body
      if (byteCount > maxByteCount) {
        maxByteCount = byteCount;
        yield;
      }
    }
    if (byteCount < size) throw new Error(`${byteCount} bytes arrived, expected ${size}`);
    const content = Buffer.concat(chunks);
    const sha256 = createHash("sha256").update(content).digest("hex");
    request.rangeStart = 0;
    if (headers.etag !== `"${sha256}"`) throw new Error(`the content has SHA-256 ${sha256}, expected ${headers.etag}`);
    const [version, mode] = [Number(headers["cutlog-version"]), headers["cutlog-mode"] as Mode];
    file = { path, version, mode, size: content.length, sha256, content, getText: () => textDecoder.decode(content) };
  }

  for await (const _ of transport.stream(request, download));
  return file as File;
}
