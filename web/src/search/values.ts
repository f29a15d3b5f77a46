// Between the text of the form's fields and the values of a request.

// Returns the fields that have a value, or nothing if there are none.
export function omitEmptyFields<Fields extends object>(fields: Fields): Fields | undefined {
  const entries = Object.entries(fields).filter(([, value]) => value != null && value.length !== 0);
  return entries.length > 0 ? (Object.fromEntries(entries) as Fields) : undefined;
}

// Values are separated and quoted as in CSV.
export const splitValues = (text: string) =>
  [...text.matchAll(/\s*"((?:[^"]|"")*)"\s*(?=,|$)|[^,]+/g)]
    .map(([value, quotedValue]) => (quotedValue?.replaceAll('""', '"') ?? value).trim())
    .filter(Boolean);

export const joinValues = (values: string[]) =>
  values.map((value) => (/[,"]/.test(value) ? `"${value.replaceAll('"', '""')}"` : value)).join(",");
