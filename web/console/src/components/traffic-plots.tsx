import type { TrafficSample } from "@nomadtree/sdk/generated/nomadtree/v1/overview_pb";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import "../language-fallback.js";
import uPlot from "uplot";
import { formatCount } from "../format.js";
import { HISTORY_SECONDS } from "../overview.js";

const PLOT_HEIGHT = 140;
const WINDOW_SECONDS = [60, 300, HISTORY_SECONDS];
const COLORS = { green: "#16835f", blue: "#2f6fd0", amber: "#c27a06", red: "#c93c37" };
const AXIS: uPlot.Axis = {
  stroke: "#5f6f6a",
  font: "11px system-ui, sans-serif",
  grid: { stroke: "#e9eeec", width: 1 },
  ticks: { show: false },
};

interface Series {
  readonly label: string;
  readonly color: keyof typeof COLORS;
  readonly getValue: (sample: TrafficSample) => number | undefined;
}

const PLOTS: Record<string, Series[]> = {
  "Syncs per second": [
    { label: "completed", color: "green", getValue: (sample) => sample.completedSyncs },
    { label: "failed", color: "red", getValue: (sample) => sample.failedSyncs },
  ],
  "Transactions per second": [
    { label: "committed", color: "green", getValue: (sample) => sample.committedTransactions },
    { label: "refused or invalid", color: "red", getValue: (sample) => sample.failedTransactions },
  ],
  "Time to verdict, ms": [
    { label: "p50", color: "blue", getValue: (sample) => sample.verdictP50Millis },
    { label: "p99", color: "amber", getValue: (sample) => sample.verdictP99Millis },
  ],
  "Syncs in progress": [
    { label: "running or queued", color: "blue", getValue: (sample) => sample.activeSyncs },
  ],
  "Downloads, bytes per second": [
    { label: "compressed", color: "blue", getValue: (sample) => sample.downloadBytes },
  ],
  "Overload rejections per second": [
    { label: "requests", color: "red", getValue: (sample) => sample.rejectedRequests },
  ],
};

export function TrafficPlots({ samples }: { samples: readonly TrafficSample[] }) {
  const [windowSeconds, setWindowSeconds] = useState(300);
  return (
    <>
      <div class="page-heading">
        <h1>Traffic of all nodes</h1>
        <div class="segments">
          {WINDOW_SECONDS.map((seconds) => (
            <button
              key={seconds}
              aria-pressed={seconds === windowSeconds}
              onClick={() => setWindowSeconds(seconds)}
            >
              {seconds / 60} min
            </button>
          ))}
        </div>
      </div>
      <div class="plots">
        {Object.entries(PLOTS).map(([title, series]) => (
          <Plot key={title} title={title} series={series} samples={samples.slice(-windowSeconds)} />
        ))}
      </div>
    </>
  );
}

/** Its legend shows the values under the pointer, or else the newest ones. */
function Plot(props: { title: string; series: Series[]; samples: readonly TrafficSample[] }) {
  const { title, series, samples } = props;
  const container = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>(null);
  const [pointerIndex, setPointerIndex] = useState<number>();
  useLayoutEffect(() => {
    const options = createOptions(series, setPointerIndex);
    const created = new uPlot(options, [], container.current ?? undefined);
    plot.current = created;
    const observer = new ResizeObserver(([entry]) =>
      created.setSize({ width: entry?.contentRect.width ?? 0, height: PLOT_HEIGHT }),
    );
    observer.observe(container.current ?? created.root);
    return () => {
      observer.disconnect();
      created.destroy();
    };
  }, [series]);
  useLayoutEffect(() => {
    plot.current?.setData([
      samples.map(({ unixSecond }) => unixSecond),
      ...series.map(({ getValue }) => samples.map((sample) => getValue(sample) ?? null)),
    ]);
  }, [samples.at(-1), samples.length]);
  const legendSample = samples.at(pointerIndex ?? -1);
  return (
    <figure class="card">
      <figcaption>
        <h2>{title}</h2>
        {series.map(({ label, color, getValue }) => {
          const value = legendSample && getValue(legendSample);
          return (
            <span key={label} class="legend">
              <b style={{ color: COLORS[color] }}>
                {value === undefined ? "–" : formatCount(value)}
              </b>{" "}
              {label}
            </span>
          );
        })}
      </figcaption>
      <div ref={container} class="plot" />
    </figure>
  );
}

function createOptions(series: Series[], onPoint: (index?: number) => void): uPlot.Options {
  return {
    width: 300,
    height: PLOT_HEIGHT,
    padding: [8, 28, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "traffic" } },
    hooks: { setCursor: [({ cursor }) => onPoint(cursor.idx ?? undefined)] },
    scales: { y: { range: (_plot, _minimum, maximum) => [0, Math.max(1, maximum * 1.1)] } },
    axes: [
      { ...AXIS, size: 24, space: 56, values: "{HH}:{mm}:{ss}" },
      { ...AXIS, size: 42, values: (_plot, ticks) => ticks.map(formatCount) },
    ],
    series: [
      {},
      ...series.map(({ color }) => ({
        stroke: COLORS[color],
        fill: `${COLORS[color]}1c`,
        width: 1.5,
        points: { show: false, filter: listIsolatedIndexes, size: 4, fill: COLORS[color] },
      })),
    ],
  };
}

/** Returns the values without a neighbor, which no line would show. */
function listIsolatedIndexes({ data }: uPlot, seriesIndex: number): number[] {
  const values = Array.from(data[seriesIndex] ?? [], (value) => typeof value === "number");
  return values.flatMap((isSet, index) =>
    isSet && !values[index - 1] && !values[index + 1] ? [index] : [],
  );
}
