// Text files of any size, a batch of lines at a time.

import { Gunzip } from "fflate";

// Yields the lines of UTF-8 text, which can be gzip-compressed. `DecompressionStream` cannot read BGZF's members.
export async function* readLineBatches(stream: ReadableStream<Uint8Array>): AsyncGenerator<string[]> {
  const [reader, decoder] = [stream.getReader(), new TextDecoder()];
  let text = "";
  let isCompressed: boolean | undefined;
  const appendBytes = (bytes: Uint8Array) => {
    text += decoder.decode(bytes, { stream: true });
  };
  const inflater = new Gunzip(appendBytes);
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    isCompressed ??= chunk.value[0] === 0x1f;
    if (isCompressed) inflater.push(chunk.value);
    else appendBytes(chunk.value);
    const lines = text.split(/\r?\n/);
    text = lines.pop() ?? "";
    yield lines;
  }
  if (isCompressed) inflater.push(new Uint8Array(), true);
  if (text) yield [text];
}
