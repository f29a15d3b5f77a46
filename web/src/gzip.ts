// Inflates gzip and BGZF. `DecompressionStream` cannot read several members, and fflate checks no trailer.

import CRC32 from "crc-32";
import { Gunzip } from "fflate";
import { createError } from "./lists/rules";

const TRAILER_SIZE = 8;
// fflate reports a member's end after the next header, so this much earlier input is kept.
const WINDOW_SIZE = 1 << 17;

export function createInflater(onBytes: (bytes: Uint8Array) => void) {
  let [input, inputSize, checksum, outputSize, isBgzf] = [new Uint8Array(), 0, 0, 0, false];
  const inflater = new Gunzip((bytes) => {
    [checksum, outputSize] = [CRC32.buf(bytes, checksum), (outputSize + bytes.length) | 0];
    onBytes(bytes);
  });
  const checkTrailer = (endOffset: number) => {
    const trailer = new DataView(input.buffer, input.length - (inputSize - endOffset) - TRAILER_SIZE);
    if (trailer.getInt32(0, true) !== checksum || trailer.getInt32(4, true) !== outputSize)
      throw new Error("the gzip file is damaged or truncated: its checksum does not match");
    [checksum, outputSize] = [0, 0];
  };
  inflater.onmember = checkTrailer;
  return {
    pushChunk(chunk: Uint8Array) {
      const earlierInput = input.subarray(-WINDOW_SIZE);
      input = new Uint8Array(earlierInput.length + chunk.length);
      input.set(earlierInput);
      input.set(chunk, earlierInput.length);
      isBgzf ||= inputSize === 0 && String.fromCharCode(...chunk.subarray(12, 16)) === "BC\x02\0";
      inputSize += chunk.length;
      inflater.push(chunk);
    },
    finishStream() {
      inflater.push(new Uint8Array(), true);
      // The last block of BGZF is empty.
      if (isBgzf && outputSize !== 0) throw createError("truncated");
      checkTrailer(inputSize);
    },
  };
}
