package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.erasure.ErasureCalls;
import io.nomadtree.server.erasure.Remover;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureMark;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ErasureReport;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.LaggingStores;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rules.RuleParser;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The requests of docs/office/erasure.md. */
final class ErasureRequests {
  private static final int MAX_FIELD_COUNT = 100;
  private static final int MAX_REASON_LENGTH = 200;
  private static final int DEFAULT_LISTED_COUNT = 100;
  private static final int MAX_LISTED_COUNT = 100_000;
  private static final long POLL_MILLIS = 50;
  private static final long MAX_WAIT_MILLIS = 5000;

  private ErasureRequests() {}

  /** Returns once late work is redacted and the archive lists the erasure, or after a timeout. */
  static ObjectNode erase(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    cluster.checkAdministrator();
    String key = cluster.getIdempotencyKey(request);
    StoredErasure.Builder erasure =
        StoredErasure.newBuilder()
            .setId(keys.deriveId(cluster, "erasure\n" + key).getNonce())
            .addAllFields(parseFields(request))
            .setReason(parseReason(request))
            .setAuthor(cluster.principal().subject())
            .setGrants(Grants.toGrantSet(cluster.principal()).toByteString());
    boolean isDryRun = request.getFlag("dryRun");
    ErasureResponse known =
        callRoot(cluster, ErasureRequest.newBuilder().setReadReport(erasure.getId()));
    if (known.hasReport() && !isDryRun) {
      checkRepetition(cluster, known.getReport().getErasure(), erasure, request, key);
      return awaitAcceptance(cluster, known.getReport());
    }

    cluster.getClusterVersion().requireActive(ClusterVersion.RELEASE_0_5, "an erasure");
    NodeId node = resolveTarget(cluster, request.getText("node"), erasure.getFieldsCount() == 0);
    Remover remover =
        new Remover(
            createCalls(cluster), cluster.reads().clock(), cluster.runtime().random()::nextLong);
    Map<String, List<String>> namesByField =
        ErasureChecks.listFormerNames(cluster, node, erasure.getFieldsList());
    StoredErasure requested =
        erasure.setNode(node.toBytes()).clearFields().addAllFields(listNames(namesByField)).build();
    RevertIds reverts = new RevertIds(cluster, keys);
    ErasureChecks.checkMembers(
        cluster, ClusterAccess.await(remover.collectMembers(requested, reverts)), namesByField);
    if (!isDryRun) {
      cluster.cancellation().beginWrite();
    }
    ErasureDocument document =
        ClusterAccess.await(remover.removeValues(requested, reverts, isDryRun));
    if (isDryRun) {
      long timestamp = document.getErasure().getTimestamp();
      return ErasureFormatter.formatPlan(
          document.getErasure(),
          Objects.requireNonNull(
              cluster.getPaths().loadPositions(List.of(node), timestamp).findPath(node, timestamp)),
          listFieldsWithValues(cluster, document.getErasure()));
    }
    return awaitAcceptance(
        cluster, callRoot(cluster, ErasureRequest.newBuilder().setRegister(document)).getReport());
  }

  static ObjectNode listErasures(ClusterAccess cluster, Arguments request) {
    cluster.checkSupportOrAdministrator();
    int maxCount = request.getLimit(DEFAULT_LISTED_COUNT, MAX_LISTED_COUNT);
    List<ErasureReport> reports = listReports(cluster);
    reports.sort(Comparator.comparingLong(report -> -report.getErasure().getTimestamp()));
    ObjectNode reply = Json.createObject().put("count", reports.size());
    ArrayNode erasures = reply.putArray("erasures");
    reports.stream()
        .limit(maxCount)
        .forEach(
            report -> erasures.add(ErasureFormatter.formatSummary(cluster, report.getErasure())));
    return reply;
  }

  /** Returns the timestamp up to which a snapshot can still show erased values, or 0. */
  static long findUnrewrittenThrough(List<ErasureReport> reports) {
    return reports.stream()
        .map(ErasureReport::getErasure)
        .filter(erasure -> erasure.getProgress().getRewrittenAt() == 0)
        .mapToLong(erasure -> erasure.getThrough() == 0 ? Long.MAX_VALUE : erasure.getThrough())
        .max()
        .orElse(0);
  }

  /** Returns the timestamp of the last erasure that can have removed a name in a partition. */
  static long findLastNameErasure(ClusterAccess cluster, long placementKey) {
    return callRoot(cluster, ErasureRequest.newBuilder().setFindNameErasure(placementKey))
        .getTimestamp();
  }

  static List<ErasureReport> listReports(ClusterAccess cluster) {
    List<ErasureReport> reports = new ArrayList<>();
    // No ID is 0.
    for (long after = 0; ; after = reports.getLast().getErasure().getId()) {
      if (!reports.addAll(
          callRoot(cluster, ErasureRequest.newBuilder().setListAfter(after)).getListList())) {
        break;
      }
    }
    return reports;
  }

  static ObjectNode readReport(ClusterAccess cluster, Arguments request) {
    cluster.checkSupportOrAdministrator();
    long id = parseId(request);
    ErasureResponse response = callRoot(cluster, ErasureRequest.newBuilder().setReadReport(id));
    if (!response.hasReport()) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND, "erasure " + request.getText("id") + " does not exist");
    }
    return formatReport(cluster, response.getReport());
  }

  static ObjectNode exportErasure(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    ErasureDocument document =
        callRoot(cluster, ErasureRequest.newBuilder().setReadDocument(parseId(request)))
            .getDocument();
    return Json.createObject()
        .put("id", request.getText("id"))
        .put("document", Base64.getEncoder().encodeToString(document.toByteArray()));
  }

  static ObjectNode expireArchive(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    ErasureRequest.Builder expiry = ErasureRequest.newBuilder().setExpireArchive(parseId(request));
    for (long waitedMillis = 0; waitedMillis < MAX_WAIT_MILLIS; waitedMillis += POLL_MILLIS) {
      ErasureReport report = callRoot(cluster, expiry).getReport();
      ErasureProgress progress = report.getErasure().getProgress();
      if (progress.getExpiresArchive() || progress.getCompletedAt() != 0) {
        return formatReport(cluster, report);
      }
      cluster.sleep(POLL_MILLIS);
    }
    throw Futures.createUnavailable("the root's shard has not stored the request yet; repeat it");
  }

  /**
   * Adds the erasures that have removed values from the history of {@code node}, if there are any.
   */
  static void addMarks(ClusterAccess cluster, NodeId node, ObjectNode history) {
    for (ErasureMark mark : ClusterAccess.await(createCalls(cluster).readMarks(List.of(node), 0))) {
      mark.getFieldsList().forEach(name -> history.withArrayProperty("erasedFields").add(name));
      if (mark.getFieldsCount() == 0) {
        history.put("erased", true);
      }
    }
  }

  private static List<String> parseFields(Arguments request) {
    if (!request.hasKey("fields")) {
      return List.of();
    }
    List<String> fields =
        request.getList("fields").stream()
            .map(name -> Arguments.toText(name, "a field name"))
            .distinct()
            .sorted()
            .toList();
    if (fields.isEmpty() || fields.size() > MAX_FIELD_COUNT || fields.contains("")) {
      throw Arguments.createMalformed(
          "\"fields\" must have 1 to %d non-empty names; leave it out to erase the whole subtree"
              .formatted(MAX_FIELD_COUNT));
    }
    return fields;
  }

  private static List<String> listNames(Map<String, List<String>> namesByField) {
    return namesByField.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }

  private static String parseReason(Arguments request) {
    String reason = request.getText("reason");
    if (reason.isBlank() || reason.length() > MAX_REASON_LENGTH) {
      throw Arguments.createMalformed(
          "\"reason\" must have 1 to %d characters".formatted(MAX_REASON_LENGTH));
    }
    return reason;
  }

  private static long parseId(Arguments request) {
    String id = request.getText("id");
    if (!id.matches("[0-9a-fA-F]{16}")) {
      throw Arguments.createMalformed("\"id\" must be the 16 hexadecimal digits of an erasure");
    }
    return HexFormat.fromHexDigitsToLong(id);
  }

  private static void checkRepetition(
      ClusterAccess cluster,
      StoredErasure stored,
      StoredErasure.Builder requested,
      Arguments request,
      String key) {
    List<String> fields = requested.getFieldsList();
    boolean hasSameFields =
        stored.getFieldsList().equals(fields)
            || stored
                .getFieldsList()
                .equals(
                    listNames(
                        ErasureChecks.listFormerNames(
                            cluster, NodeId.of(stored.getNode()), fields)));
    if (!hasSameFields
        || !stored.getReason().equals(requested.getReason())
        || !selectsTarget(cluster, request.getText("node"), stored)) {
      throw new NomadtreeException(
          ErrorCode.ID_REUSED,
          "idempotencyKey \"%s\" was used before with another erasure".formatted(key));
    }
  }

  /** A name that an erasure has replaced matches any name that no other node had at that time. */
  private static boolean selectsTarget(
      ClusterAccess cluster, String selector, StoredErasure stored) {
    NodeId target = NodeId.of(stored.getNode());
    if (!selector.startsWith("/")) {
      return target.equals(NodeId.parse(selector));
    }
    long timestamp = stored.getTimestamp() - 1;
    NodePath path =
        cluster.getPaths().loadPositions(List.of(target), timestamp).findPath(target, timestamp);
    SnapshotTree snapshot = new SnapshotTree(cluster, timestamp);
    for (String name : cluster.getPaths().checkReadable(selector).reversed()) {
      if (path == null || path.parent() == null) {
        return false;
      }
      boolean isMatch =
          Redaction.isErasedName(path.node(), path.name())
              ? snapshot
                  .findHolder(new SnapshotTree.Slot(path.parent().node(), name))
                  .filter(Predicate.not(path.node()::equals))
                  .isEmpty()
              : NodeNames.selectsName(name, path.name());
      if (!isMatch) {
        return false;
      }
      path = path.parent();
    }
    return path != null && path.node().isRoot();
  }

  /** A former path could select another person's node, so an ended node needs its ID. */
  private static NodeId resolveTarget(ClusterAccess cluster, String selector, boolean isWhole) {
    long timestamp = cluster.getLatestTimestamp();
    NodeId node;
    try {
      node = cluster.getPaths().resolveNode(selector, timestamp);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "path %s does not exist; node %s had it last, so check that node's history and erase it by its ID"
              .formatted(selector, cluster.getPaths().resolveLastHolder(selector, timestamp)),
          e);
    }
    if ((node.isRoot() && isWhole) || node.equals(RuleParser.NODE)) {
      throw Arguments.createMalformed("the root and the node of the rules cannot be erased");
    }
    return node;
  }

  static List<String> listFieldsWithValues(ClusterAccess cluster, StoredErasure erasure) {
    NodeId node = NodeId.of(erasure.getNode());
    return ClusterAccess.await(createCalls(cluster).listFields(node, erasure.getTimestamp()));
  }

  private static ObjectNode awaitAcceptance(ClusterAccess cluster, ErasureReport first) {
    ErasureReport report = first;
    for (long waitedMillis = 0;
        !isAccepted(report) && waitedMillis < MAX_WAIT_MILLIS;
        waitedMillis += POLL_MILLIS) {
      cluster.sleep(POLL_MILLIS);
      report =
          callRoot(cluster, ErasureRequest.newBuilder().setReadReport(first.getErasure().getId()))
              .getReport();
    }
    return formatReport(cluster, report);
  }

  private static boolean isAccepted(ErasureReport report) {
    return report.getErasure().getThrough() != 0
        && (!report.hasIsListedInArchive() || report.getIsListedInArchive());
  }

  private static ObjectNode formatReport(ClusterAccess cluster, ErasureReport report) {
    long revision = report.getErasure().getRevision();
    return ErasureFormatter.formatReport(
        cluster,
        report,
        listStores(
            cluster,
            ErasureRequest.newBuilder().setListDevices(revision != 0 ? revision : Long.MAX_VALUE)),
        report.getErasure().getIsRemovalLost()
                && cluster.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)
            ? listStores(
                cluster, ErasureRequest.newBuilder().setListLostStores(report.getErasure().getId()))
            : List.of());
  }

  private static List<LaggingStores> listStores(
      ClusterAccess cluster, ErasureRequest.Builder request) {
    return ClusterAccess.await(createCalls(cluster).callAll(request)).stream()
        .map(ErasureResponse::getDevices)
        .toList();
  }

  private static ErasureResponse callRoot(ClusterAccess cluster, ErasureRequest.Builder request) {
    return ClusterAccess.await(createCalls(cluster).callRoot(request));
  }

  static ErasureCalls createCalls(ClusterAccess cluster) {
    return new ErasureCalls(cluster.reads().router());
  }
}
