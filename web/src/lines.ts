// Text files of any size, a batch of lines at a time.

import { createInflater } from "./gzip";

// By the first byte of a byte order mark. Neither occurs in UTF-8.
const ENCODINGS: Record<number, string> = { 254: "utf-16be", 255: "utf-16le" };

// Yields the lines of UTF-8 or UTF-16 text, which can be gzip-compressed.
export async function* readLineBatches(stream: ReadableStream<Uint8Array>): AsyncGenerator<string[]> {
  const reader = stream.getReader();
  let decoder: TextDecoder | undefined;
  let text = "";
  let isCompressed: boolean | undefined;
  const appendBytes = (bytes: Uint8Array) => {
    if (bytes[0] === undefined) return;
    decoder ??= new TextDecoder(ENCODINGS[bytes[0]]);
    text += decoder.decode(bytes, { stream: true });
  };
  const inflater = createInflater(appendBytes);
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    isCompressed ??= chunk.value[0] === 0x1f;
    if (isCompressed) inflater.pushChunk(chunk.value);
    else appendBytes(chunk.value);
    // The next chunk can start with the line feed of a final carriage return.
    const lines = text.split(/\r?\n|\r(?!$)/);
    text = lines.pop() ?? "";
    yield lines;
  }
  if (isCompressed) inflater.finishStream();
  if (text) yield [text.replace(/\r$/, "")];
}
