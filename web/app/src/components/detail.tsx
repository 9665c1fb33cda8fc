import { useDraft } from "../drafts.js";
import { useOutbox, useSave, useSession } from "../hooks.js";
import { DETAIL_LABELS, editDetail, type Account, type DetailField } from "../sales.js";
import { describeWork, saveEdit } from "../work.js";
import { ErrorMessage, Form, StateBadge } from "./controls.js";

/** One editable field of an account. */
export function Detail({ account, field }: { account: Account; field: DetailField }) {
  const { device } = useSession();
  const [draft, setDraft] = useDraft(account, field);
  const { save, error } = useSave();
  const isPending = useOutbox()
    .pending.map(describeWork)
    .some((work) => work.account === account.id && work.edit?.field === field);
  const label = DETAIL_LABELS[field];
  const current = account[field];

  if (!draft) {
    return (
      <div>
        <small>{label}</small>
        <button
          class="editable"
          aria-label={`Edit ${field}`}
          onClick={() => setDraft({ value: current, original: current })}
        >
          {current || "None"}
        </button>
        {isPending && <StateBadge state="saved" />}
      </div>
    );
  }
  const saveDraft = async () => {
    const value = draft.value.trim();
    if (value !== draft.original.trim()) {
      await saveEdit(device, { account: account.id, field }, () =>
        device.transact((tx) => editDetail(tx, account, field, value)),
      );
    }
    setDraft(undefined);
  };
  return (
    <Form class="detail-form" onSubmit={() => save(saveDraft)}>
      <label>
        <small>{label}</small>
        <input
          value={draft.value}
          onInput={(event) => setDraft({ ...draft, value: event.currentTarget.value })}
        />
      </label>
      <button class="primary">Save</button>
      <button type="button" onClick={() => setDraft(undefined)}>
        Cancel
      </button>
      {/* The server counts a downloaded value as seen, so the rep has to see it here. */}
      <ErrorMessage
        text={
          current === draft.original
            ? error
            : (error ?? `Someone has just changed this to “${current}”.`)
        }
      />
    </Form>
  );
}
