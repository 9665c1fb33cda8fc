package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.erasure.ErasureCalls;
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
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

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
    ErasureRemoval removal =
        new ErasureRemoval(cluster, keys, key, request.getText("node"), erasure.build());
    boolean isDryRun = request.getFlag("dryRun");
    ErasureResponse known =
        callRoot(cluster, ErasureRequest.newBuilder().setReadReport(erasure.getId()));
    if (known.hasReport() && !isDryRun) {
      removal.checkRepetition(known.getReport().getErasure());
      return awaitAcceptance(cluster, known.getReport());
    }

    cluster.getClusterVersion().requireActive(ClusterVersion.RELEASE_0_5, "an erasure");
    if (isDryRun) {
      StoredErasure plan = removal.previewRemoval().getErasure();
      NodeId node = NodeId.of(plan.getNode());
      long timestamp = plan.getTimestamp();
      return ErasureFormatter.formatPlan(
          plan,
          Objects.requireNonNull(
              cluster.getPaths().loadPositions(List.of(node), timestamp).findPath(node, timestamp)),
          listFieldsWithValues(cluster, plan));
    }
    ErasureDocument document = removal.commitOnce();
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
