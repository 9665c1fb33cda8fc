import { useState } from "preact/hooks";
import { deleteDraft, hasDraft, writeDraft, type Draft } from "../drafts.js";
import { useSession } from "../hooks.js";
import { DETAIL_LABELS, type Account } from "../sales.js";
import type { Work } from "../work.js";
import { AccountSelect, Form } from "./controls.js";

export function describeDraft({ account, customer, form, value }: Draft): Work {
  if (form === "order") {
    const lines = Object.values(value).map(({ text, title }) => `${text} × ${title}`);
    return { title: "Draft order", content: lines.join(", "), account, customer };
  }
  return form === "note"
    ? { title: "Draft note", content: value, account, customer }
    : { title: `${DETAIL_LABELS[form]} draft`, content: value.value, account, customer };
}

/** Moves an order or note whose account has gone to another account, or discards a draft. */
export function DraftRepair(props: { draft: Draft; accounts: Account[]; isDisabled: boolean }) {
  const { account, form, value } = props.draft;
  const { repName } = useSession();
  const [targetId, setTargetId] = useState("");
  const targets = props.accounts.filter(({ id }) => !hasDraft(repName, id, form));
  const moveDraft = () => {
    const target = targets.find(({ id }) => id === targetId);
    if (target) {
      writeDraft(repName, target, form, value);
      deleteDraft(repName, account, form);
      location.hash = `#/accounts/${target.id}${form === "order" ? "/order" : ""}`;
    }
  };
  const discardDraft = () => {
    if (confirm("Discard this draft?")) {
      deleteDraft(repName, account, form);
    }
  };
  return (
    <Form class="repair" onSubmit={moveDraft}>
      <p class="reason">This was never sent, and its account is no longer on your tablet.</p>
      {(form === "order" || form === "note") && (
        <>
          <AccountSelect accounts={targets} value={targetId} onChange={setTargetId} />
          <button class="primary" disabled={props.isDisabled}>
            Continue
          </button>
        </>
      )}
      <button type="button" disabled={props.isDisabled} onClick={discardDraft}>
        Discard
      </button>
    </Form>
  );
}
