package io.nomadtree.client.view;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of one node of the local view. The typed getters return null for an absent
 * field, and throw for a field of another type or one that the device does not carry.
 *
 * @param parent null for the root
 * @param name empty for an unnamed node and for the root
 * @param validFrom the commit timestamp that created the node, or 0 if there is none yet
 * @param carriesFields if false, {@code fields} holds only what local transactions have set
 * @param carriesAllChildren if false, the server may have children that the device does not list
 */
public record TreeNode(
    NodeId id,
    @Nullable NodeId parent,
    String name,
    long validFrom,
    SortedMap<String, Value> fields,
    boolean carriesFields,
    boolean carriesAllChildren) {

  /** Returns the value of {@code field}, which is {@link Values#ABSENT} if the node lacks it. */
  public Value getValue(String field) {
    Value value = fields.get(field);
    if (value == null && !carriesFields) {
      throw LocalView.createNotCarried("field \"" + field + "\" of node " + id);
    }
    return value != null ? value : Values.ABSENT;
  }

  public @Nullable String getText(String field) {
    Value value = findValue(field, Value.KindCase.TEXT);
    return value == null ? null : value.getText();
  }

  public @Nullable BigDecimal getDecimal(String field) {
    Value value = findValue(field, Value.KindCase.DECIMAL);
    return value == null ? null : Values.toNumber(value);
  }

  public @Nullable Boolean getBoolean(String field) {
    Value value = findValue(field, Value.KindCase.BOOLEAN);
    return value == null ? null : value.getBoolean();
  }

  /** Returns what {@code Device.readAttachment} takes, or null if the field is absent. */
  public @Nullable Attachment getAttachment(String field) {
    String text = getText(field);
    return text == null ? null : Attachment.parse(text);
  }

  /** Returns the target of a live or pinned reference. */
  public @Nullable NodeId getReference(String field) {
    Value value = findValue(field, Value.KindCase.REFERENCE);
    return value == null ? null : NodeId.of(value.getReference().getNode());
  }

  private @Nullable Value findValue(String field, Value.KindCase expectedKind) {
    Value value = getValue(field);
    if (Values.isAbsent(value)) {
      return null;
    }
    if (value.getKindCase() != expectedKind) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "field \""
              + field
              + "\" of node "
              + id
              + " is "
              + value.getKindCase()
              + "; expected "
              + expectedKind);
    }
    return value;
  }
}
