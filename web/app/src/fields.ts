/**
 * Reads fields that any program can have written with any type. The SDK's typed getters throw for
 * an unexpected type, and an error during rendering would stop the app and its uploads.
 */
import { Decimal, isReference, type NodeId, type TreeNode } from "@nomadtree/sdk";

/** Formats a decimal or a boolean. Returns undefined for an absent field and for a reference. */
export function readText(node: TreeNode | undefined, field: string): string | undefined {
  const value = node?.fields.get(field);
  return isReference(value) ? undefined : value?.toString();
}

/** Returns undefined for an absent field and for a value of another type. */
export function readDecimal(node: TreeNode | undefined, field: string): Decimal | undefined {
  const value = node?.fields.get(field);
  return value instanceof Decimal ? value : undefined;
}

/** Returns zero for an absent field, and undefined for a value of another type. */
export function readAmount(node: TreeNode | undefined, field: string): Decimal | undefined {
  const isAbsent = (node?.fields.get(field) ?? null) === null;
  return isAbsent ? Decimal.ZERO : readDecimal(node, field);
}

export function readReference(node: TreeNode, field: string): NodeId | undefined {
  const value = node.fields.get(field);
  return isReference(value) ? value.ref : undefined;
}
