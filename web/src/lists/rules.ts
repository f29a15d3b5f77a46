// The patterns and messages of `rules.json`, which the command line, the service and Python also embed.

import rules from "../../../clients/python/src/fedvar/lists/rules.json";

type PatternName = keyof typeof rules.patterns;
type PatternTable = [string, RegExp][];

const expandFragments = (source: string): string =>
  source.replace(/\{([a-z_]+)\}/g, (_, name: keyof typeof rules.fragments) => expandFragments(rules.fragments[name]));

const compileTable = (entries: string[][], flags = "i"): PatternTable =>
  entries.map(([key = "", source = ""]) => [key, new RegExp(expandFragments(source), flags)]);

const compilePatterns = (flags: string) =>
  Object.fromEntries(compileTable(Object.entries(rules.patterns), flags)) as Record<PatternName, RegExp>;

const [PATTERNS, GLOBAL_PATTERNS] = [compilePatterns("i"), compilePatterns("gi")];
export const SPELLINGS = compileTable(rules.spellings);
export const TITLES = compileTable(rules.titles);
export const ASSEMBLIES = compileTable(rules.assemblies);
export const ACCESSIONS = compileTable(rules.accessions);
export const CONTIG_HEADERS = compileTable(rules.contig_headers);
export const MITOCHONDRIAL_HEADERS = compileTable(rules.mitochondrial_headers);
export const REPLACEMENTS = rules.replacements.map(
  ([source = "", text = ""]) => [new RegExp(source, "g"), text] as const,
);

export const isMatch = (name: PatternName, text: string) => PATTERNS[name].test(text);
export const captureGroup = (name: PatternName, text: string) => PATTERNS[name].exec(text)?.[1];
export const findMatches = (name: PatternName, text: string): string[] => text.match(GLOBAL_PATTERNS[name]) ?? [];
export const removeMatches = (name: PatternName, text: string) => text.replace(GLOBAL_PATTERNS[name], "");

export const listMatchingKeys = (table: PatternTable, text: string) =>
  table.filter(([, pattern]) => pattern.test(text)).map(([key]) => key);

export const createError = (name: keyof typeof rules.messages, ...values: unknown[]) =>
  new Error(rules.messages[name].replace(/\{(\d)\}/g, (_, index) => String(values[index])));
