// What the search view shows before the first search.

import { formatQuantity } from "../format";
import { useResource } from "../hooks";
import { buildSearchLink } from "../route";
import type { Catalog } from "../types";
import { Card, StateLabel } from "../widgets";

const VERDICTS = {
  present: "At least one site has the variant.",
  absent: "Every consulted site was read, and nobody who is covered carries it.",
  inconclusive: "No carrier was found, but a site was not read, nobody was genotyped, or a related variant exists.",
};

function Examples({ assembly }: { assembly: string }) {
  const { body } = useResource<{ examples: string[] }>(`/v1/assemblies/${encodeURIComponent(assembly)}/examples`);
  if (!body?.examples.length) return null;
  return (
    <p id="examples" class="row muted">
      Try{" "}
      {body.examples.map((target) => (
        <a key={target} href={buildSearchLink(target, { assembly })}>
          {target}
        </a>
      ))}
    </p>
  );
}

export function Introduction({ catalog, assembly }: { catalog: Catalog; assembly: string }) {
  if (catalog.datasets.length === 0) return <p>No dataset is available to you yet. Ask the service's administrator.</p>;
  const datasets = catalog.datasets.filter((dataset) => dataset.assembly === assembly);
  const siteCount = new Set(datasets.map(({ site }) => site)).size;
  return (
    <Card
      title={`${formatQuantity(datasets.length, "dataset")} at ${formatQuantity(siteCount, "site")} on ${assembly}`}
    >
      <Examples assembly={assembly} />
      {Object.entries(VERDICTS).map(([verdict, meaning]) => (
        <p key={verdict}>
          <StateLabel state={verdict} />: {meaning}
        </p>
      ))}
    </Card>
  );
}
