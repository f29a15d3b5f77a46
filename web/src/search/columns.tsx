// The role of each column of a table, which the user confirms or changes before the list is sent.

import type { ColumnRoles, ParsedList } from "./upload";

const ROLE_LABELS: Record<string, string> = {
  variant: "Variant, in any notation",
  ignore: "Ignore",
  contig: "Contig",
  position: "Position (1-based)",
  ref: "REF",
  alt: "ALT",
  locus: "Contig:position",
  alleles: "REF/ALT",
  allele: "Either allele",
  gene: "Gene",
  transcript: "Transcript",
  protein: "Protein change",
  rs_number: "rsID without rs",
  id: "VCF's ID",
  end: "End",
  length: "Length",
  svlen: "SVLEN",
  info: "VCF's INFO",
  assembly: "Assembly",
  lifted: "On another assembly",
};
const EXAMPLE_ENTRY_COUNT = 3;

interface ColumnPreviewProps {
  fileName: string;
  parsed: ParsedList;
  // Those that the user chose.
  roles: ColumnRoles;
  isSent: boolean;
  onChange: (roles: ColumnRoles) => void;
  onSend: () => void;
}

export function ColumnPreview({ fileName, parsed, roles, isSent, onChange, onSend }: ColumnPreviewProps) {
  const entries = parsed.list?.entries ?? [];
  const invalidCount = entries.filter((entry) => entry.startsWith("row ")).length;
  return (
    <details id="columns" class="card" open={!isSent}>
      <summary>Columns of {fileName}</summary>
      <table>
        <thead>
          <tr>
            <th>Column</th>
            <th>Role</th>
            <th>Cells</th>
          </tr>
        </thead>
        <tbody>
          {parsed.columns.map(({ name, title, role: parsedRole, examples }, index) => {
            const isUndecided = parsed.undecided_columns?.includes(name) ?? false;
            const role = isUndecided && !roles[name] ? undefined : parsedRole;
            const defaultLabel = role ? "Automatic" : isUndecided ? "Choose a role" : "Not sent";
            return (
              <tr key={name}>
                <td>{title || `Column ${index + 1}`}</td>
                <td>
                  <select
                    aria-label={`Role of column ${index + 1}`}
                    aria-invalid={isUndecided}
                    value={role ?? ""}
                    onChange={(event) => onChange({ ...roles, [name]: event.currentTarget.value })}
                  >
                    {(!role || roles[name]) && <option value="">{defaultLabel}</option>}
                    {parsed.roles.map((option) => (
                      <option key={option} value={option}>
                        {ROLE_LABELS[option] ?? option}
                      </option>
                    ))}
                  </select>
                </td>
                <td class="muted">{examples.join(" · ")}</td>
              </tr>
            );
          })}
        </tbody>
      </table>
      {parsed.refusal ? (
        <p class="error-message" role="alert">
          {parsed.refusal}
        </p>
      ) : (
        <div class="muted">
          <p>
            Only these entries leave the browser: {entries.length.toLocaleString("en")} in all
            {invalidCount > 0 && `, ${invalidCount.toLocaleString("en")} of them for invalid rows`}.
          </p>
          <pre>
            {[...entries.slice(0, EXAMPLE_ENTRY_COUNT), ...(entries.length > EXAMPLE_ENTRY_COUNT ? ["…"] : [])].join(
              "\n",
            )}
          </pre>
        </div>
      )}
      <button type="button" class="primary" disabled={!parsed.list} onClick={onSend}>
        Send the list
      </button>
    </details>
  );
}
