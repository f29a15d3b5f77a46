// Writes src/schema.d.ts from the OpenAPI document of the coordinator at the URL in the first argument.

import { writeFile } from "node:fs/promises";
import { compile } from "json-schema-to-typescript";

const response = await fetch(new URL("/openapi.json", process.argv[2]));
const text = (await response.text()).replaceAll("#/components/schemas/", "#/$defs/");
const schema = { type: "object", $defs: JSON.parse(text).components.schemas };
const options = { additionalProperties: false, unreachableDefinitions: true, format: false };
await writeFile("src/schema.d.ts", await compile(schema, "Schemas", options));
