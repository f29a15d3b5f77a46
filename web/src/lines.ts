// Text of any size, a batch of lines at a time.

export async function* readLineBatches(stream: ReadableStream<Uint8Array>): AsyncGenerator<string[]> {
  const [reader, decoder] = [stream.getReader(), new TextDecoder()];
  let text = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (text + decoder.decode(chunk.value, { stream: true })).split("\n");
    text = lines.pop() ?? "";
    yield lines;
  }
  if (text) yield [text];
}
