package io.nomadtree.server.shard;

import io.nomadtree.core.DecodedOperation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.LockMode;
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

  /** Returns the lock that {@code access} needs on its field. */
  public static Lock forField(DecodedOperation.FieldAccess access) {
    boolean isText = access.operand().hasText();
    return switch (access.kind()) {
      case ADD -> createEscrow(access);
      case MAX -> new Lock(isText ? LockMode.MAX_TEXT : LockMode.MAX_NUMBER, null);
      case MIN -> new Lock(isText ? LockMode.MIN_TEXT : LockMode.MIN_NUMBER, null);
      case EXPECT -> {
        Value bound = access.min() != null ? access.min() : access.max();
        yield bound != null && bound.hasDecimal() ? createEscrow(access) : READ;
      }
      default -> EXCLUSIVE;
    };
  }

  /** Returns the lock that {@code access} needs on its node's partition. */
  public static Lock forPartition(DecodedOperation.FieldAccess access) {
    return access.kind() == OperationKind.EXPECT ? READ : WRITE;
  }

  private static Lock createEscrow(DecodedOperation.FieldAccess access) {
    return new Lock(LockMode.ESCROW, Escrow.of(access.operand(), access.min(), access.max()));
  }

  static Lock read(PackedReader input) {
    LockMode mode = LockMode.forNumber(input.readInt());
    return switch (mode) {
      case READ -> READ;
      case WRITE -> WRITE;
      case EXCLUSIVE -> EXCLUSIVE;
      default -> new Lock(mode, mode == LockMode.ESCROW ? Escrow.read(input) : null);
    };
  }

  void writeTo(PackedWriter output) {
    output.writeInt(mode.getNumber());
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
