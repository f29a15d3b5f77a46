// The list parser, which is the crate `fedvar-lists` as WebAssembly. `web/wasm` describes its functions.

import { sendRequest } from "../api";

type FunctionName = "push_bytes" | "finish_file" | "set_names" | "parse_list" | "is_table_row";
type Exports = Record<FunctionName, () => number> & {
  memory: WebAssembly.Memory;
  resize_buffer: (size: number) => number;
};

// Calls a function of one instance, and throws its error.
export type Parser = <Output>(name: FunctionName, input?: Uint8Array | string) => Output;

let compiledModule: WebAssembly.Module | undefined;

export async function createParser(signal: AbortSignal): Promise<Parser> {
  compiledModule ??= await WebAssembly.compile(
    await (await sendRequest("/assets/lists.wasm", { signal })).arrayBuffer(),
  );
  const exports = (await WebAssembly.instantiate(compiledModule)).exports as Exports;
  const viewBuffer = (size: number) => {
    // The call can replace the memory's buffer, and its unsigned result arrives as a signed one.
    const offset = exports.resize_buffer(size) >>> 0;
    return new Uint8Array(exports.memory.buffer, offset, size);
  };
  return (name, input = "") => {
    const bytes = typeof input === "string" ? new TextEncoder().encode(input) : input;
    viewBuffer(bytes.length).set(bytes);
    const { value, error } = JSON.parse(new TextDecoder().decode(viewBuffer(exports[name]())));
    if (error) throw new Error(error);
    return value;
  };
}
