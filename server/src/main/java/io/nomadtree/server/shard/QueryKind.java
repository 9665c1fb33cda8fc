package io.nomadtree.server.shard;

/**
 * Begins each of the items of a {@link io.nomadtree.server.proto.FactQuery}. The answers follow in
 * the same order and without their keys, so the coordinator looks nothing up.
 */
public enum QueryKind {
  /** A node follows. The answer is its history. */
  HISTORY,

  /** A {@link FieldQuery} follows. The answer is a {@link FieldFact}. */
  FIELD,

  /** The first ID of a block follows. The answer is whether a transaction has inserted it. */
  BLOCK,

  /**
   * The child, parent and name of an ensure follow. The answer is the child's history, and if that
   * is empty, the answer of {@link #SLOT}.
   */
  ENSURE,

  /**
   * A parent and a name follow. The answer is an optional node, the child that has the name or had
   * it last, and for such a child whether it has it.
   */
  SLOT,

  /** A {@link WriterSummaryQuery} follows. */
  WRITER_SUMMARY,

  /** A size in bytes follows. It has no answer, and fails the query if all answers exceed it. */
  SIZE_LIMIT;

  private static final QueryKind[] VALUES = values();

  static QueryKind read(PackedReader input) {
    return VALUES[input.readInt()];
  }

  @SuppressWarnings("EnumOrdinal") // It is never stored.
  public void writeTo(PackedWriter output) {
    output.writeInt(ordinal());
  }
}
