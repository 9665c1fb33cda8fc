package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.json.OperationWriter;
import io.nomadtree.server.json.OperationWriter.Detail;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A well-formed operation as one reader sees it.
 *
 * @param location that of its node directly after it, or null if that is unknown or hidden
 * @param otherLocation that before a move or rename, or that of a merge's target
 * @param isRestricted whether the reader sees only a subtree
 */
record LocatedOperation(
    int index,
    Operation operation,
    @Nullable NodeId createdNode,
    @Nullable Location location,
    @Nullable Location otherLocation,
    boolean isRestricted) {
  /** What an event says of an operation. */
  enum Role {
    UPLOADED,
    EFFECT,
    FALLBACK
  }

  private static final SerializableString OPERATION_INDEX = new SerializedString("operationIndex");
  private static final SerializableString PATH = new SerializedString("path");

  void write(JsonGenerator json, OperationWriter writer, OperationLocator paths, Role role)
      throws IOException {
    json.writeStartObject();
    writer.writeMembers(operation, createdNode, selectDetails(role));
    json.writeFieldName(OPERATION_INDEX);
    json.writeNumber(index);
    json.writeFieldName(PATH);
    json.writeString(paths.formatPath(location));
    if (operation.hasMove() || operation.hasRename()) {
      json.writeStringField("previousPath", paths.formatPath(otherLocation));
    } else if (operation.hasMerge()) {
      json.writeStringField("intoPath", paths.formatPath(otherLocation));
    }
    if (role == Role.FALLBACK) {
      json.writeBooleanField("fallback", true);
    }
    json.writeEndObject();
  }

  private Set<Detail> selectDetails(Role role) {
    Set<Detail> details =
        EnumSet.of(role == Role.UPLOADED ? Detail.BOUNDS : Detail.PINNED_TIMESTAMPS);
    if (role == Role.UPLOADED && !isRestricted) {
      details.add(Detail.OTHERWISE);
    }
    if (location != null || !isRestricted) {
      details.add(Detail.POSITION);
    }
    return details;
  }
}
