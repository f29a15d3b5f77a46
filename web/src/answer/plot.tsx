// Carriers against position, with a gene's exons below.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import { formatCount } from "../format";
import type { Gene, Row, Span } from "../types";
import { Select } from "../widgets";
import { classifyConsequence } from "./consequences";
import { computePointKey } from "./rows";

const HEIGHT = 230;
const BIN_COUNT = 1500;
// The axis starts below one carrier, which leaves room for the exons.
const MIN_AXIS_VALUE = 0.5;
const EXON_TRACK_HEIGHT = 12;
const EXON_COLOR = "#47536b";

export interface Classification {
  // In the order of drawing, so the last is on top.
  classes: { name: string; color: string }[];
  classifyRow: (row: Row) => string;
}

export const BY_TYPE: Classification = {
  classes: [
    { name: "SNV", color: "#1f5fbf" },
    { name: "Indel or MNV", color: "#c2410c" },
    { name: "Structural", color: "#7e22ce" },
  ],
  classifyRow: classifyType,
};

export const BY_CONSEQUENCE: Classification = {
  classes: [
    { name: "Other", color: "#6b7280" },
    { name: "Synonymous", color: "#17703a" },
    { name: "Missense or in-frame", color: "#b45309" },
    { name: "Loss of function", color: "#c81e1e" },
  ],
  classifyRow: classifyConsequence,
};

function classifyType({ ref, alt }: Row): string {
  if (ref.length + alt.length === 2) return "SNV";
  return /[<[\].]/.test(alt) || Math.abs(ref.length - alt.length) >= 50 ? "Structural" : "Indel or MNV";
}

type Range = [number, number];

// Returns one series for each class, without the points that would be drawn over another.
function buildData(rows: Row[], [start, end]: Range, { classes, classifyRow }: Classification): uPlot.AlignedData {
  const pointKeys = new Map(classes.map(({ name }) => [name, new Set<number>()]));
  const points = rows.filter((row) => {
    const [keys, key] = [pointKeys.get(classifyRow(row)), computePointKey(row, (end - start) / BIN_COUNT)];
    return row.carrier_count && row.position >= start && row.position <= end && !keys?.has(key) && keys?.add(key);
  });
  const series = classes.map(({ name }) => points.map((row) => (classifyRow(row) === name ? row.carrier_count : null)));
  return [points.map((row) => row.position), ...series];
}

// Squares are several times faster to draw than uPlot's circles.
function drawPoints(plot: uPlot, seriesIndex: number, color: string): boolean {
  const size = (plot.data[0].length > 500 ? 4 : 6) * devicePixelRatio;
  plot.ctx.save();
  plot.ctx.fillStyle = `${color}a0`;
  plot.data[0].forEach((position, index) => {
    const count = plot.data[seriesIndex]?.[index];
    if (count)
      plot.ctx.fillRect(
        plot.valToPos(position, "x", true) - size / 2,
        plot.valToPos(count, "y", true) - size / 2,
        size,
        size,
      );
  });
  plot.ctx.restore();
  return false;
}

function drawSpans(plot: uPlot, spans: Span[], heightFraction: number) {
  const { left, top, width, height } = plot.bbox;
  const trackHeight = EXON_TRACK_HEIGHT * devicePixelRatio;
  plot.ctx.save();
  plot.ctx.fillStyle = EXON_COLOR;
  for (const span of spans) {
    const start = Math.max(plot.valToPos(span.start, "x", true), left);
    const end = Math.min(plot.valToPos(span.end + 1, "x", true), left + width);
    const y = top + height + (trackHeight * (1 - heightFraction)) / 2;
    if (start <= end)
      plot.ctx.fillRect(start, y, Math.max(end - start, devicePixelRatio), trackHeight * heightFraction);
  }
  plot.ctx.restore();
}

function buildOptions(
  width: number,
  range: Range,
  gene: Gene,
  { classes }: Classification,
  onZoom: (range: Range) => void,
): uPlot.Options {
  const font = "12px system-ui, sans-serif";
  const formatDecade = (value: number) => (value >= 1 && Number.isInteger(Math.log10(value)) ? formatCount(value) : "");
  const selectRange = (plot: uPlot) => {
    const { left, width } = plot.select;
    if (width > 0) onZoom([Math.floor(plot.posToVal(left, "x")), Math.ceil(plot.posToVal(left + width, "x"))]);
  };
  return {
    width,
    height: HEIGHT,
    legend: { show: false },
    cursor: { points: { show: false }, y: false, drag: { setScale: false } },
    scales: {
      x: { time: false, range },
      y: {
        distr: 3,
        range: (_plot, _minimum, maximum) => [MIN_AXIS_VALUE, 10 ** Math.ceil(Math.log10(Math.max(maximum, 10)))],
      },
    },
    axes: [
      { font, space: 100, size: 40, gap: EXON_TRACK_HEIGHT + 4, ticks: { show: false }, grid: { show: false } },
      {
        font,
        size: 64,
        ticks: { show: false },
        splits: (plot) =>
          [0, 1, 2, 3, 4, 5, 6, 7]
            .map((exponent) => 10 ** exponent)
            .filter((value) => value <= (plot.scales.y?.max ?? 0)),
        values: (_plot, values) => values.map(formatDecade),
      },
    ],
    series: [
      {},
      ...classes.map(({ color }) => ({
        paths: () => null,
        points: { show: (plot: uPlot, index: number) => drawPoints(plot, index, color) },
      })),
    ],
    hooks: {
      draw: [(plot) => drawSpans(plot, gene.exons, 0.45), (plot) => drawSpans(plot, gene.coding_sequence, 1)],
      setSelect: [selectRange],
    },
  };
}

interface PlotProps {
  rows: Row[];
  gene?: Gene;
  classification: Classification;
}

function ContigPlot({ contig, rows, gene, classification }: PlotProps & { contig: string }) {
  const container = useRef<HTMLDivElement>(null);
  const [zoom, setZoom] = useState<Range>();
  useEffect(() => {
    const element = container.current;
    if (!element) return;
    const isOnContig = (item: { contig: string }) => item.contig === contig;
    const contigRows = rows.filter(isOnContig);
    const spans = {
      exons: gene?.exons.filter(isOnContig) ?? [],
      coding_sequence: gene?.coding_sequence.filter(isOnContig) ?? [],
    };
    const start = Math.min(contigRows[0]?.position ?? Infinity, spans.exons[0]?.start ?? Infinity);
    const end = Math.max(contigRows.at(-1)?.position ?? 0, spans.exons.at(-1)?.end ?? 0);
    const range = zoom ?? [Math.max(start - 5, 0), end + 5];
    const plot = new uPlot(
      buildOptions(element.clientWidth, range, spans, classification, setZoom),
      buildData(contigRows, range, classification),
      element,
    );
    const observer = new ResizeObserver(
      () => plot.width !== element.clientWidth && plot.setSize({ width: element.clientWidth, height: HEIGHT }),
    );
    observer.observe(element);
    return () => {
      observer.disconnect();
      plot.destroy();
    };
  }, [contig, rows, gene, classification, zoom]);
  const label = `Carriers by position on ${contig}${gene ? `, above ${gene.exons.length} exons` : ""}`;
  return (
    <>
      <div class="row muted legend">
        {label}. Drag to zoom.
        {classification.classes.map(({ name, color }) => (
          <span key={name} style={{ color }}>
            ■ {name}
          </span>
        ))}
        {zoom && (
          <button type="button" onClick={() => setZoom(undefined)}>
            Zoom out
          </button>
        )}
      </div>
      <div ref={container} class="plot" role="img" aria-label={label} style={{ height: `${HEIGHT}px` }} />
    </>
  );
}

export function VariantPlot({ rows, gene, classification }: PlotProps) {
  const contigs = useMemo(() => [...new Set(rows.map((row) => row.contig))], [rows]);
  const [selectedContig, setContig] = useState("");
  const contig = contigs.includes(selectedContig) ? selectedContig : contigs[0];
  if (!contig) return null;
  return (
    <>
      {contigs.length > 1 && (
        <Select label="Plotted contig" value={contig} options={contigs.map((name) => [name])} onChange={setContig} />
      )}
      <ContigPlot key={contig} contig={contig} rows={rows} gene={gene} classification={classification} />
    </>
  );
}
