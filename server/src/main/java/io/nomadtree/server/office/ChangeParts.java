package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Continues a large change of one node on the next page of a history or diff. The position of that
 * page then has a suffix that names the last field so far.
 */
final class ChangeParts {
  private static final char SEPARATOR = '_';

  private ChangeParts() {}

  static String formatPosition(String position, NodeChange change) {
    return position
        + SEPARATOR
        + HexFormat.of().formatHex(change.getLastFieldBytes().toByteArray());
  }

  static String removeSuffix(String position) {
    int index = position.indexOf(SEPARATOR);
    return index < 0 ? position : position.substring(0, index);
  }

  /** Returns the field in the suffix of {@code position}, or an empty string. */
  static String parseAfterField(String position) {
    int index = position.indexOf(SEPARATOR);
    try {
      return index < 0
          ? ""
          : new String(
              HexFormat.of().parseHex(position.substring(index + 1)), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw Arguments.createMalformed("\"" + position + "\" is not a position from a reply");
    }
  }

  /** Returns {@code change}, with its unchanged fields if the node enters or leaves the view. */
  static NodeChange loadVisibleFields(
      ClusterAccess cluster,
      ChangeFormatter formatter,
      NodeChange change,
      ComparisonQuery.Builder query) {
    NodeId node = NodeId.of(query.getNodes(0));
    if (!change.getOmitsUnchangedFields()
        || (formatter.findVisiblePath(node, query.getFrom()) == null)
            == (formatter.findVisiblePath(node, query.getTo()) == null)) {
      return change;
    }
    return cluster
        .getCalls()
        .readOwner(
            node.placementKey(),
            InspectionRequest.newBuilder().setComparison(query.setIncludesUnchangedFields(true)),
            InspectionResponse::getNodeChanges)
        .getChanges(0);
  }
}
