import type { Refusal } from "@nomadtree/sdk";
import { useDraft } from "../drafts.js";
import { formatMoney, formatTime } from "../format.js";
import { useLiveQuery, useOutbox, useSave, useSession } from "../hooks.js";
import { addNote, listNotes, listOrders, saveEntry, type Account, type Order } from "../sales.js";
import { describeWork, isPartlyLost } from "../work.js";
import { ErrorMessage, Form, StateBadge } from "./controls.js";
import { Detail } from "./detail.js";
import { Photo, PhotoButton } from "./photo.js";

export function AccountPage({ account }: { account: Account }) {
  const orders = useLiveQuery((reader) => listOrders(reader, account.id));
  const [orderDraft] = useDraft(account, "order");
  const { failures, notices } = useOutbox();
  const banners = [
    ...failures.map((failure) => createFailureBanner(failure, account)),
    ...notices.map(({ work, state, text }) => ({ work, state, text: `${work.title}: ${text}` })),
  ].filter(({ work }) => work.account === account.id);
  return (
    <>
      <div class="page-heading">
        <div>
          <h1>{account.title}</h1>
          <small>{account.city}</small>
        </div>
        <a class="button primary" href={`#/accounts/${account.id}/order`}>
          {orderDraft ? "Continue order" : "New order"}
        </a>
      </div>
      {banners.map((banner, index) => (
        <a key={index} class={`notice ${banner.state}`} href="#/outbox">
          <StateBadge state={banner.state} />
          <span>{banner.text}</span>
          <strong>Review ›</strong>
        </a>
      ))}
      <div class="card details">
        <Detail account={account} field="contact" />
        <Detail account={account} field="phone" />
        <div>
          <small>Credit left</small>
          <strong>{formatMoney(account.credit)}</strong>
        </div>
        <div>
          <small>Ordered</small>
          <strong>{formatMoney(account.revenue)}</strong>
        </div>
      </div>
      <div class="columns">
        <section class="card" aria-label="Orders">
          <h2>Orders</h2>
          {orders.length === 0 && <p class="empty">No orders yet.</p>}
          {orders.map((order) => (
            <OrderEntry key={order.id} order={order} />
          ))}
        </section>
        <Notes account={account} />
      </div>
    </>
  );
}

/** A download can contain the office's retry of an edit one sync before its resolution arrives. */
function createFailureBanner(failure: Refusal, account: Account) {
  const work = describeWork(failure.transaction);
  const outcome = isPartlyLost(failure)
    ? "was partly lost"
    : work.edit && account[work.edit.field] === work.content
      ? "was refused, but the account now has its value"
      : "was not applied";
  return { work, state: "refused", text: `${work.title} ${outcome}.` } as const;
}

function OrderEntry({ order }: { order: Order }) {
  return (
    <article>
      <div class="row">
        <strong>{formatMoney(order.total)}</strong>
        <StateBadge state={order.isCommitted ? "committed" : "saved"} />
      </div>
      <ul>
        {order.lines.map(({ title, quantity, isBackorder }, index) => (
          <li key={index}>
            {quantity} × {title} {isBackorder && <em>Backorder</em>}
          </li>
        ))}
      </ul>
      <small>
        {order.number} · {order.author} · {formatTime(order.time)}{" "}
        {order.isOnHold && <em>Credit hold</em>}
      </small>
    </article>
  );
}

function Notes({ account }: { account: Account }) {
  const { device, repName } = useSession();
  const notes = useLiveQuery((reader) => listNotes(reader, account.id));
  const [text = "", setText, number] = useDraft(account, "note");
  const { save, error } = useSave();
  const saveNote = async () => {
    await saveEntry(device, (tx) => addNote(tx, account.id, text.trim(), repName, number));
    setText(undefined);
  };
  return (
    <section class="card" aria-label="Visit notes">
      <h2>Visit notes</h2>
      <Form class="note-form" onSubmit={() => save(saveNote)}>
        <textarea
          aria-label="New note"
          placeholder="What happened on this visit?"
          value={text}
          onInput={(event) => setText(event.currentTarget.value || undefined)}
        />
        <button disabled={text.trim() === ""}>Save note</button>
      </Form>
      <ErrorMessage text={error} />
      <PhotoButton account={account} />
      {notes.map((note) => (
        <article key={note.id}>
          <p>{note.text}</p>
          {note.photo && <Photo key={note.photo.value} attachment={note.photo} />}
          <div class="row">
            <small>
              {note.author} · {formatTime(note.time)}
            </small>
            <StateBadge state={note.isCommitted ? "committed" : "saved"} />
          </div>
        </article>
      ))}
    </section>
  );
}
