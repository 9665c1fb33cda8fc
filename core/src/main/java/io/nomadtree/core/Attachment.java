package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The field value that stands for binary content, which is stored outside the tree. It is an
 * ordinary text, so whatever handles a text handles it.
 *
 * @param sha256 of the content, in lower-case hexadecimal
 * @param size in bytes
 * @param node with {@code field}, what the content was attached to. The grants and erasures of that
 *     field apply to the content, wherever the value is copied
 */
public record Attachment(String sha256, int size, NodeId node, String field) {
  public static final int MAX_BYTES = 100 << 20;

  /** Of each part of an upload except the last. */
  public static final int MIN_PART_BYTES = 4 << 10;

  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern TEXT =
      Pattern.compile(
          "attachment:([0-9a-f]{64}):([1-9][0-9]{0,8}):([0-9a-f]{40}):(.{1,255})", Pattern.DOTALL);

  public Attachment {
    if (!SHA_256.matcher(sha256).matches()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "sha256 \"" + sha256 + "\" is not 64 lower-case hexadecimal digits");
    }
    checkSize(size);
  }

  /** Throws unless an attachment can have {@code size} bytes. */
  public static void checkSize(long size) {
    if (size < 1) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "the attachment is empty");
    }
    if (size > MAX_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the attachment has at least " + size + " bytes; the limit is " + MAX_BYTES);
    }
  }

  /** Returns null if {@code value} is null or no attachment. */
  public static @Nullable Attachment find(@Nullable Value value) {
    Matcher matcher = TEXT.matcher(value == null ? "" : value.getText());
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_BYTES) {
      return null;
    }
    return new Attachment(
        matcher.group(1),
        Integer.parseInt(matcher.group(2)),
        NodeId.parse(matcher.group(3)),
        matcher.group(4));
  }

  /** Parses the result of {@link #toString}, or throws {@code MALFORMED}. */
  public static Attachment parse(String text) {
    Attachment attachment = find(Values.ofText(text));
    if (attachment == null) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "\"" + text + "\" is not an attachment; expected attachment:SHA256:SIZE:NODE:FIELD");
    }
    return attachment;
  }

  /** Completes {@code digest}, and returns it in the form of {@link #sha256}. */
  public static String formatDigest(MessageDigest digest) {
    StringBuilder text = new StringBuilder();
    for (ByteBuffer bytes = ByteBuffer.wrap(digest.digest()); bytes.hasRemaining(); ) {
      text.append(Hex.formatLong(bytes.getLong()));
    }
    return text.toString();
  }

  public Value toValue() {
    return Values.ofText(toString());
  }

  /** Returns whether {@code transaction} sets or inserts this value, in any field. */
  public boolean isWrittenBy(Transaction transaction) {
    for (Operation operation : transaction.getOperationsList()) {
      if (listWrittenBy(operation).contains(this)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the attachments that {@code operation} sets or inserts. */
  public static List<Attachment> listWrittenBy(Operation operation) {
    List<Value> values = new ArrayList<>();
    values.add(operation.getSet().getValue());
    for (Field inserted : operation.getInsert().getFieldsList()) {
      values.add(inserted.getValue());
    }
    List<Attachment> attachments = new ArrayList<>();
    for (Value value : values) {
      Attachment attachment = find(value);
      if (attachment != null) {
        attachments.add(attachment);
      }
    }
    return attachments;
  }

  @Override
  public String toString() {
    return "attachment:" + sha256 + ":" + size + ":" + node + ":" + field;
  }
}
