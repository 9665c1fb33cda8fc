import type { ComponentChildren } from "preact";

const STATE_LABELS = {
  saved: "Saved on tablet",
  committed: "Committed",
  refused: "Needs attention",
  dismissed: "Dismissed",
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
