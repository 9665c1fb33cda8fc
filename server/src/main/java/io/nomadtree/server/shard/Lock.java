package io.nomadtree.server.shard;

import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.CounterConstraint;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.rpc.ClusterVersion;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The mode in which an attempt holds a key. Holders of the same mode commute, except for {@code
 * EXCLUSIVE}. Whether holders of {@code ESCROW} commute also depends on the field's value, and for
 * {@code ENSURE} on whether the child exists.
 */
public record Lock(LockMode mode, @Nullable Escrow escrow) {
  public static final Lock READ = new Lock(LockMode.READ, null);
  public static final Lock WRITE = new Lock(LockMode.WRITE, null);
  public static final Lock EXCLUSIVE = new Lock(LockMode.EXCLUSIVE, null);

  public static final Lock ENSURE = new Lock(LockMode.ENSURE, null);

  /** Set in the encoded mode if {@link Escrow#isExtended}. */
  private static final int EXTENDED_ESCROW_FLAG = 64;

  /** Set in the encoded mode if {@link Escrow#hasFallbacks}. */
  private static final int FALLBACKS_FLAG = 32;

  /** Set in the encoded mode if the escrow has {@link Escrow#failsAbove}. */
  private static final int FAILS_ABOVE_FLAG = 128;

  /**
   * A longer operand locks its field alone. Applying it copies it into each version of the later
   * holders, whose limit on effects has counted only the value that they read.
   */
  private static final int MAX_SHARED_TEXT_BYTES = 128;

  /** Returns the lock that {@code access} needs on its field, under the token's {@code rules}. */
  public static Lock forField(DecodedOperation.FieldAccess access, CompiledRules rules) {
    boolean isText = access.operand().hasText();
    if (access.isOverwrite()
        || (isText && access.operand().getSerializedSize() > MAX_SHARED_TEXT_BYTES)) {
      return EXCLUSIVE;
    }
    return switch (access.kind()) {
      case ADD ->
          createEscrow(access, rules.getCounterConstraint(access.field(), access.operand()));
      case MAX -> new Lock(isText ? LockMode.MAX_TEXT : LockMode.MAX_NUMBER, null);
      case MIN -> new Lock(isText ? LockMode.MIN_TEXT : LockMode.MIN_NUMBER, null);
      case EXPECT -> {
        Value bound = access.min() != null ? access.min() : access.max();
        yield bound != null && bound.hasDecimal()
            ? createEscrow(access, CounterConstraint.NONE)
            : READ;
      }
      default -> EXCLUSIVE;
    };
  }

  /** Returns the lock that {@code access} needs on its node's partition. */
  public static Lock forPartition(DecodedOperation.FieldAccess access) {
    return access.kind() == OperationKind.EXPECT ? READ : WRITE;
  }

  private static Lock createEscrow(
      DecodedOperation.FieldAccess access, CounterConstraint constraint) {
    return new Lock(
        LockMode.ESCROW,
        Escrow.of(
            access.operand(),
            access.min(),
            access.max(),
            !access.otherwise().isEmpty(),
            constraint));
  }

  static Lock read(PackedReader input) {
    int tag = input.readInt();
    LockMode mode =
        LockMode.forNumber(tag & ~(EXTENDED_ESCROW_FLAG | FALLBACKS_FLAG | FAILS_ABOVE_FLAG));
    return switch (mode) {
      case READ -> READ;
      case WRITE -> WRITE;
      case EXCLUSIVE -> EXCLUSIVE;
      case ESCROW ->
          new Lock(
              mode,
              Escrow.read(
                  input,
                  (tag & FAILS_ABOVE_FLAG) != 0,
                  (tag & EXTENDED_ESCROW_FLAG) != 0,
                  (tag & FALLBACKS_FLAG) != 0));
      default -> new Lock(mode, null);
    };
  }

  /** Returns the lock in a form that each node of a cluster with {@code version} can decode. */
  public Lock forVersion(ClusterVersion version) {
    return escrow == null || version.isActive(ClusterVersion.RELEASE_0_5)
        ? this
        : new Lock(mode, escrow.withoutFailsAbove());
  }

  void writeTo(PackedWriter output) {
    boolean hasFailsAbove = escrow != null && escrow.failsAbove() != null;
    boolean isExtended = escrow != null && escrow.isExtended();
    boolean hasFallbacks = escrow != null && escrow.hasFallbacks();
    output.writeInt(
        mode.getNumber()
            | (hasFailsAbove ? FAILS_ABOVE_FLAG : 0)
            | (isExtended ? EXTENDED_ESCROW_FLAG : 0)
            | (hasFallbacks ? FALLBACKS_FLAG : 0));
    if (escrow != null) {
      escrow.writeTo(output);
    }
  }

  /** Returns whether the modes allow sharing. {@link Escrow#canShare} has the last word. */
  boolean isCompatible(Lock other) {
    return mode != LockMode.EXCLUSIVE && (mode == other.mode || isReadAndWrite(other, true));
  }

  /**
   * Returns whether this lock includes {@code other} for any number of operations. Escrows add up,
   * so it is false for them.
   */
  public boolean covers(Lock other, boolean isPartition) {
    return other.escrow == null && (mode == other.mode || widen(other, isPartition).mode == mode);
  }

  /** Returns the lock for the operations of both. */
  public Lock add(Lock other, boolean isPartition) {
    return combine(other, isPartition, Escrow::add);
  }

  /** Returns the weakest lock that covers each of two locks for the same operations. */
  public Lock widen(Lock other, boolean isPartition) {
    return combine(other, isPartition, Escrow::widen);
  }

  private Lock combine(Lock other, boolean isPartition, BinaryOperator<Escrow> combiner) {
    if (escrow != null && other.escrow != null) {
      return new Lock(mode, combiner.apply(escrow, other.escrow));
    }
    if (mode == other.mode) {
      return this;
    }
    return isReadAndWrite(other, isPartition) ? WRITE : EXCLUSIVE;
  }

  private boolean isReadAndWrite(Lock other, boolean isPartition) {
    return isPartition
        && ((mode == LockMode.READ && other.mode == LockMode.WRITE)
            || (mode == LockMode.WRITE && other.mode == LockMode.READ));
  }
}
