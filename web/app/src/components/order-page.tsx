import { useState } from "preact/hooks";
import { useDraft, type OrderDraft } from "../drafts.js";
import { formatMoney } from "../format.js";
import { useLiveQuery, useSave, useSession } from "../hooks.js";
import {
  computeTotal,
  findProducts,
  placeOrder,
  saveEntry,
  searchProducts,
  type Account,
  type Product,
} from "../sales.js";
import { ErrorMessage } from "./controls.js";

const MAX_QUANTITY = 9999;
const PAGE_SIZE = 30;

/** It has no form element, because Enter in a form's field submits the form. */
export function OrderPage({ account }: { account: Account }) {
  const { device, repName } = useSession();
  const [draft = {}, setDraft, number] = useDraft(account, "order");
  const { save, error } = useSave();
  const [listing, setListing] = useState({ search: "", limit: PAGE_SIZE });
  const { products: matches, hasMore } = useLiveQuery(
    (reader) => searchProducts(reader, listing.search, listing.limit),
    [listing],
  );
  // A row whose field was edited stays until the next search, also if the field is empty now.
  const [editedIds, setEditedIds] = useState<string[]>([]);
  const ids = [...new Set([...Object.keys(draft), ...editedIds])].sort();
  const products = useLiveQuery((reader) => findProducts(reader, ids), [ids.join()]);
  const otherProducts = products
    .filter(({ id }) => !matches.some((match) => match.id === id))
    .sort((left, right) => left.title.localeCompare(right.title));
  const quantities = products.map((product) => ({
    product,
    quantity: parseQuantity(draft[product.id]?.text ?? ""),
  }));
  const lines = quantities
    .flatMap(({ product, quantity }) => (quantity ? { product, quantity } : []))
    .sort((left, right) => left.product.title.localeCompare(right.product.title));
  const invalidProduct = quantities.find(({ quantity }) => quantity === undefined)?.product;
  const isSold = (id: string) => products.some((product) => product.id === id);
  const removals = Object.entries(draft)
    .filter(([id, { text }]) => !isSold(id) && parseQuantity(text) !== 0)
    .map(([, { title }]) => `${title} is no longer sold.`);
  const priceChanges = products.flatMap(({ id, title, price }) => {
    const [before, after] = [draft[id]?.price, formatMoney(price)];
    return before && before !== after
      ? `The price of ${title} has changed from ${before} to ${after}.`
      : [];
  });
  const total = computeTotal(lines);

  const setEntries = (entries: [string, OrderDraft[string]][]) =>
    setDraft(entries.length > 0 ? Object.fromEntries(entries) : undefined);
  const setText = ({ id, title, price }: Product, text: string) => {
    const line = { title, text, price: draft[id]?.price ?? formatMoney(price) };
    setEntries(Object.entries({ ...draft, [id]: line }).filter(([, entry]) => entry.text !== ""));
    setEditedIds([...new Set([...editedIds, id])]);
  };
  const renderRow = (product: Product) => (
    <ProductRow
      key={product.id}
      product={product}
      text={draft[product.id]?.text ?? ""}
      onChange={(text) => setText(product, text)}
    />
  );
  const closeOrder = () => {
    setDraft(undefined);
    location.replace(`#/accounts/${account.id}`);
  };
  const cancelOrder = () => {
    if (Object.keys(draft).length === 0 || confirm("Discard this order?")) {
      closeOrder();
    }
  };
  const saveOrder = async () => {
    await saveEntry(device, (tx) => placeOrder(tx, account.id, lines, repName, number));
    closeOrder();
  };
  return (
    <div>
      <div class="page-heading">
        <div>
          <h1>New order</h1>
          <small>{account.title}</small>
        </div>
        <button onClick={cancelOrder}>Cancel</button>
      </div>
      <input
        type="search"
        class="product-search"
        aria-label="Search products"
        placeholder="Search products"
        value={listing.search}
        onInput={(event) => {
          setListing({ search: event.currentTarget.value, limit: PAGE_SIZE });
          setEditedIds([]);
        }}
      />
      <section class="card products" aria-label="Products">
        {matches.map(renderRow)}
        {matches.length === 0 && <p class="empty">No product was found.</p>}
        {hasMore && (
          <button
            class="more"
            onClick={() => setListing({ ...listing, limit: listing.limit + PAGE_SIZE })}
          >
            Show more
          </button>
        )}
      </section>
      {otherProducts.length > 0 && (
        <section class="card products" aria-label="Also in this order">
          <h2>Also in this order</h2>
          {otherProducts.map(renderRow)}
        </section>
      )}
      {[removals, priceChanges]
        .flatMap((messages) => (messages.length > 1 ? messages : []))
        .map((text, index) => (
          <ErrorMessage key={index} text={text} />
        ))}
      <div class="card order-total">
        <ErrorMessage text={summarizeMessages(priceChanges, "prices have changed")} />
        {removals.length > 0 && (
          <p class="error row" role="alert">
            {summarizeMessages(removals, "products are no longer sold")}
            <button onClick={() => setEntries(Object.entries(draft).filter(([id]) => isSold(id)))}>
              Remove from order
            </button>
          </p>
        )}
        <ErrorMessage
          text={
            invalidProduct
              ? `The quantity of ${invalidProduct.title} must be a whole number from 0 to ${MAX_QUANTITY}.`
              : error
          }
        />
        <span>
          {total && account.credit && total.compare(account.credit) > 0 && (
            <em>Above the credit left: it will be on hold</em>
          )}
        </span>
        <strong>{formatMoney(total)}</strong>
        <button
          class="primary"
          disabled={lines.length === 0 || invalidProduct !== undefined || removals.length > 0}
          onClick={() => save(saveOrder)}
        >
          Place order
        </button>
      </div>
    </div>
  );
}

/** The card of the total is sticky, so a list in it would cover the form. */
function summarizeMessages(messages: readonly string[], summary: string): string | undefined {
  return messages.length > 1
    ? `${messages.length} ${summary}. See the end of this form.`
    : messages[0];
}

/** Returns 0 for an empty `text`, and undefined unless it is digits of at most `MAX_QUANTITY`. */
function parseQuantity(text: string): number | undefined {
  // East Asian keyboards type full-width digits. NFKC of the whole text would read "2²" as 22.
  const digits = text.replace(/[０-９]/g, (digit) => digit.normalize("NFKC")).trim();
  return /^\d*$/.test(digits) && Number(digits) <= MAX_QUANTITY ? Number(digits) : undefined;
}

/** The field holds `text` as it was typed. Writing a parsed value back would move the caret. */
function ProductRow(props: { product: Product; text: string; onChange: (text: string) => void }) {
  const { product, text, onChange } = props;
  const quantity = parseQuantity(text);
  const addQuantity = (delta: number) => onChange(String((quantity ?? 0) + delta || ""));
  return (
    <article>
      <div>
        <strong>{product.title}</strong>
        <small>
          {product.unit && `${product.unit} · `}
          {product.available?.toString() ?? "unknown quantity"} in stock{" "}
          {product.available && product.available.compare(quantity ?? 0) < 0 && <em>Backorder</em>}
        </small>
      </div>
      <span class="price">{formatMoney(product.price)}</span>
      <span class="stepper">
        <button
          aria-label={`Fewer ${product.title}`}
          disabled={!quantity}
          onClick={() => addQuantity(-1)}
        >
          −
        </button>
        <input
          inputMode="numeric"
          autocomplete="off"
          aria-label={`Quantity of ${product.title}`}
          aria-invalid={quantity === undefined}
          placeholder="0"
          value={text}
          onInput={(event) => onChange(event.currentTarget.value)}
        />
        <button
          aria-label={`More ${product.title}`}
          disabled={quantity === undefined || quantity === MAX_QUANTITY}
          onClick={() => addQuantity(1)}
        >
          +
        </button>
      </span>
    </article>
  );
}
