package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.OperationKind;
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
    DecodedOperation operation,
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

  static boolean changesPosition(DecodedOperation operation) {
    return operation.kind() == OperationKind.MOVE || operation.kind() == OperationKind.RENAME;
  }

  void write(JsonGenerator json, OperationWriter writer, OperationLocator paths, Role role)
      throws IOException {
    json.writeStartObject();
    writer.writeMembers(operation, selectDetails(role));
    json.writeFieldName(OPERATION_INDEX);
    json.writeNumber(index);
    json.writeFieldName(PATH);
    paths.writePath(json, location);
    if (changesPosition(operation) || operation.kind() == OperationKind.MERGE) {
      json.writeFieldName(changesPosition(operation) ? "previousPath" : "intoPath");
      paths.writePath(json, otherLocation);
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
