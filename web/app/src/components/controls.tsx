import type { ComponentChildren } from "preact";
import type { Account } from "../sales.js";

const STATE_LABELS = {
  saved: "Saved on tablet",
  committed: "Committed",
  refused: "Needs attention",
  dismissed: "Dismissed",
  resolved: "Resolved by office",
};

export type WorkState = keyof typeof STATE_LABELS;

export function StateBadge({ state }: { state: WorkState }) {
  return <span class={`badge ${state}`}>{STATE_LABELS[state]}</span>;
}

export function ErrorMessage({ text }: { text: string | undefined }) {
  return text === undefined ? null : (
    <p class="error" role="alert">
      {text}
    </p>
  );
}

export function Form(props: { class?: string; onSubmit: () => void; children: ComponentChildren }) {
  const submit = (event: Event) => {
    event.preventDefault();
    props.onSubmit();
  };
  return (
    <form class={props.class} onSubmit={submit}>
      {props.children}
    </form>
  );
}

export function AccountSelect(props: {
  accounts: Account[];
  value: string;
  onChange: (id: string) => void;
}) {
  return (
    <label>
      <small>Account</small>
      <select
        required
        value={props.value}
        onInput={(event) => props.onChange(event.currentTarget.value)}
      >
        <option value="">Choose an account</option>
        {props.accounts.map(({ id, title }) => (
          <option key={id} value={id}>
            {title}
          </option>
        ))}
      </select>
    </label>
  );
}
