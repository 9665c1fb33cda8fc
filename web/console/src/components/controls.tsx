import { findAttachment } from "@nomadtree/sdk/attachments/attachment";
import type { ComponentChildren } from "preact";
import { formatAddress, formatTreeAddress, type AddressQuery } from "../address.js";
import { ExactNumber } from "../api.js";
import { formatTime, toUnixMillis } from "../format.js";
import type { Notice } from "../hooks.js";
import type { Paging } from "../listing.js";
import type { Value } from "../replies.js";
import { AttachmentValue } from "./attachment-controls.js";

export type Tone = "good" | "warning" | "bad" | "neutral";

export function Badge({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

export function ErrorBanner({ text }: { text?: string }) {
  return text === undefined ? null : (
    <p class="banner bad" role="alert">
      {text}
    </p>
  );
}

/** Stands in for a reply that has not arrived, or that failed. */
export function ReplyState({ data, error }: { data?: object; error?: string }) {
  return data || error !== undefined ? <ErrorBanner text={error} /> : <p class="empty">Loading…</p>;
}

/** Covers the tree browser, which shows another snapshot, if a reply is slow. */
export function LoadingOverlay(props: { isLoading: boolean; data?: { timestamp: string } }) {
  // Each reply restarts the delay, so that dragging the slider does not cover the tree.
  return props.isLoading ? (
    <p key={props.data?.timestamp} class="loading-overlay empty">
      Loading…
    </p>
  ) : null;
}

export function NoticeBanner({ notice }: { notice?: Notice }) {
  return notice ? (
    <p class={`banner sticky ${notice.isError ? "bad" : "good"}`} role="status">
      {notice.text}
    </p>
  ) : null;
}

export function MissingShardsBanner({ shardIds }: { shardIds: readonly number[] }) {
  return shardIds.length === 0 ? null : (
    <p class="banner bad" role="alert">
      This list is incomplete. It lacks what these unavailable shards store: {shardIds.join(", ")}.
    </p>
  );
}

export function Timestamp({ value }: { value: string }) {
  return <time title={`Timestamp ${value}`}>{formatTime(toUnixMillis(value))}</time>;
}

export function TransactionLink(props: { id: string; children: ComponentChildren }) {
  return <a href={formatAddress("transactions", { id: props.id })}>{props.children}</a>;
}

export function FieldTable({ fields }: { fields: Record<string, Value> }) {
  return (
    <table class="fields">
      <tbody>
        {Object.entries(fields).map(([name, value]) => (
          <tr key={name}>
            <th>{name}</th>
            <td>
              <FieldValue value={value} />
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** A link to the tree browser. A pinned reference has a `timestamp`. */
export function NodeLink(props: { id: string; timestamp?: string; children: ComponentChildren }) {
  return <a href={formatTreeAddress(props.id, { at: props.timestamp })}>{props.children}</a>;
}

/** Quotes text, so that "5" differs from 5. */
export function FieldValue({ value }: { value: Value }) {
  if (value === null) {
    return <span class="muted">absent</span>;
  }
  if (typeof value === "string") {
    const attachment = findAttachment(value);
    return attachment ? (
      <AttachmentValue key={value} attachment={attachment} />
    ) : (
      <q class="value text">{value}</q>
    );
  }
  if (value instanceof ExactNumber) {
    return <span class="value code">{value.text}</span>;
  }
  return typeof value === "object" ? (
    <NodeLink id={value.ref} timestamp={value.pinnedTimestamp}>
      → <code>{value.ref}</code>
      {value.pinned && " (pinned)"}
    </NodeLink>
  ) : (
    <span class="value code">{String(value)}</span>
  );
}

/**
 * Passes the values to `props.onSearch` without surrounding white space.
 *
 * @param props.labels the label of each input, by its name
 * @param props.values the initial text of each input, by its name
 * @param props.children further named controls
 */
export function SearchForm(props: {
  labels: Record<string, string>;
  values?: AddressQuery;
  buttonText: string;
  onSearch: (values: Record<string, string>) => void;
  children?: ComponentChildren;
}) {
  return (
    <form
      class="search"
      onSubmit={(event) => {
        event.preventDefault();
        const entries = [...new FormData(event.currentTarget)] as [string, string][];
        props.onSearch(Object.fromEntries(entries.map(([name, text]) => [name, text.trim()])));
      }}
    >
      {Object.entries(props.labels).map(([name, label]) => (
        <input
          key={`${name}=${props.values?.[name] ?? ""}`}
          name={name}
          defaultValue={props.values?.[name]}
          aria-label={label}
          placeholder={label}
          spellcheck={false}
        />
      ))}
      {props.children}
      <button>{props.buttonText}</button>
    </form>
  );
}

export function Pager({ cursors, setCursors, nextAfter }: Paging) {
  const hasNext = typeof nextAfter === "string" && nextAfter !== cursors.at(-1);
  return cursors.length === 0 && !hasNext ? null : (
    <nav class="pager" aria-label="Pages">
      <button disabled={cursors.length === 0} onClick={() => setCursors(cursors.slice(0, -1))}>
        Previous
      </button>
      Page {cursors.length + 1}
      <button disabled={!hasNext} onClick={() => hasNext && setCursors([...cursors, nextAfter])}>
        Next
      </button>
    </nav>
  );
}
