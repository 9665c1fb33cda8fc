/** Input that is not saved yet. It outlasts navigation, a reload, a sign-out and its account. */
import type { NodeId } from "@nomadtree/sdk";
import { useLayoutEffect } from "preact/hooks";
import { useLiveQuery, useSession } from "./hooks.js";
import { createEntryNumber, type Account, type DetailField } from "./sales.js";
import {
  listStoredNames,
  readStoredState,
  useStorageChanges,
  useStoredState,
  writeStoredState,
} from "./stored-state.js";

/** Each quantity field that is not empty, by product ID. `price` is that of its first input. */
export type OrderDraft = Record<
  string,
  { readonly title: string; readonly text: string; readonly price?: string }
>;

type DraftValues = { order: OrderDraft; note: string } & Record<
  DetailField,
  { value: string; original: string }
>;
type FormName = keyof DraftValues;

export type Draft = {
  [Form in FormName]: { account: NodeId; customer?: string; form: Form; value: DraftValues[Form] };
}[FormName];

/** A draft of release 0.2.0 has none until it is shown. */
interface DraftMetadata {
  /** Each edit replaces it, so that two saves with one number have the same content. */
  readonly number: string;
  readonly customer: string;
}

function readMetadata(repName: string, account: NodeId, form: FormName) {
  return readStoredState(repName, `draft-metadata/${account}/${form}`) as DraftMetadata | undefined;
}

function writeMetadata(repName: string, account: Account, form: FormName): void {
  const metadata: DraftMetadata = { number: createEntryNumber(), customer: account.title };
  writeStoredState(repName, `draft-metadata/${account.id}/${form}`, metadata);
}

export function hasDraft(repName: string, account: NodeId, form: FormName): boolean {
  return readStoredState(repName, `draft/${account}/${form}`) !== undefined;
}

export function writeDraft(
  repName: string,
  account: Account,
  form: FormName,
  value: Draft["value"],
): void {
  writeMetadata(repName, account, form);
  writeStoredState(repName, `draft/${account.id}/${form}`, value);
}

export function deleteDraft(repName: string, account: NodeId, form: FormName): void {
  writeStoredState(repName, `draft/${account}/${form}`, undefined);
  writeStoredState(repName, `draft-metadata/${account}/${form}`, undefined);
}

/** Returns the draft, its setter, and the number under which to save it. */
export function useDraft<Form extends FormName>(account: Account, form: Form) {
  const { repName } = useSession();
  const draft = useStoredState(repName, `draft/${account.id}/${form}`) as
    DraftValues[Form] | undefined;
  const setDraft = (value: DraftValues[Form] | undefined) =>
    value === undefined
      ? deleteDraft(repName, account.id, form)
      : writeDraft(repName, account, form, value);
  useLayoutEffect(() => {
    if (hasDraft(repName, account.id, form) && !readMetadata(repName, account.id, form)) {
      try {
        writeMetadata(repName, account, form);
      } catch {
        // With full storage, the draft must still be shown, so that the rep can save it.
      }
    }
  });
  const number = readMetadata(repName, account.id, form)?.number ?? createEntryNumber();
  return [draft, setDraft, number] as const;
}

/** Returns the drafts whose account is not in `accounts`, and none before the first download. */
export function useOrphanedDrafts(accounts: readonly Account[]): Draft[] {
  const { repName } = useSession();
  const hasReplica = useLiveQuery((reader) => reader.findNode("/sales") !== undefined);
  useStorageChanges();
  return listStoredNames(repName).flatMap((name) => {
    const [kind, account, form] = name.split("/") as [string, NodeId, FormName];
    if (!hasReplica || kind !== "draft" || accounts.some(({ id }) => id === account)) {
      return [];
    }
    const customer = readMetadata(repName, account, form)?.customer;
    return { account, customer, form, value: readStoredState(repName, name) } as Draft;
  });
}
