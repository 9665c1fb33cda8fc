import type { ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { formatLocalTime, formatTime, parseTimeMillis, toUnixMillis } from "../format.js";

/** In milliseconds. 0 starts just before the oldest top-level node. */
const RANGES = {
  "Since the start": 0,
  "Last 5 minutes": 300_000,
  "Last hour": 3_600_000,
  "Last day": 86_400_000,
  "Last 30 days": 30 * 86_400_000,
};

/**
 * A time is a timestamp or an ISO 8601 instant. `props.children` follows the slider while it is
 * dragged, and `props.onChange` hears only of its release, so that a drag is one step of Back.
 *
 * @param props.onChange gets undefined for the latest snapshot
 */
export function TimeSlider(props: {
  at: string;
  creationMillis: number;
  horizonMillis: number;
  latestTimestamp: string;
  onChange: (at: string | undefined) => void;
  children: (at: string) => ComponentChildren;
}) {
  const { latestTimestamp } = props;
  const [rangeMillis, setRangeMillis] = useState(0);
  const [dragged, setDragged] = useState<string>();
  useLayoutEffect(() => setDragged(undefined), [props.at]);
  const at = dragged ?? props.at;
  const maximum = toUnixMillis(latestTimestamp);
  const start = rangeMillis === 0 ? props.creationMillis - 1 : maximum - rangeMillis;
  const minimum = Math.max(start, props.horizonMillis + 1);
  const atMillis = parseTimeMillis(at);
  const toInstant = (millis: number) =>
    millis >= maximum ? undefined : new Date(millis).toISOString();
  return (
    <>
      <section class="card time-slider">
        <form
          onSubmit={(event) => {
            event.preventDefault();
            const text = new FormData(event.currentTarget).get("time") as string;
            // The input has whole seconds, and the snapshot includes all commits of that second.
            props.onChange(new Date(Date.parse(text) + 999).toISOString());
          }}
        >
          <label>
            <span class="muted">
              {at === latestTimestamp ? "Latest snapshot" : "Earlier snapshot"}
            </span>
            <input
              key={at}
              name="time"
              type="datetime-local"
              step="1"
              required
              aria-label="Date and time"
              defaultValue={formatLocalTime(atMillis)}
            />
          </label>
          <button>Go</button>
        </form>
        <input
          type="range"
          aria-label="Snapshot time"
          aria-valuetext={formatTime(atMillis)}
          step="any"
          min={minimum}
          max={maximum}
          value={atMillis}
          onInput={(event) =>
            setDragged(toInstant(event.currentTarget.valueAsNumber) ?? latestTimestamp)
          }
          onChange={(event) => props.onChange(toInstant(event.currentTarget.valueAsNumber))}
        />
        <select
          aria-label="Range of the slider"
          onChange={(event) => setRangeMillis(Number(event.currentTarget.value))}
        >
          {Object.entries(RANGES).map(([label, millis]) => (
            <option key={label} value={millis}>
              {label}
            </option>
          ))}
        </select>
        <button onClick={() => props.onChange(undefined)}>Now</button>
      </section>
      {props.children(at)}
    </>
  );
}
