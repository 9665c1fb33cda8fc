package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.rpc.ClientSequences;
import java.util.List;
import java.util.regex.Pattern;

/** The requests for named consumers of the change feed. Each is safe to send again. */
final class Consumers {
  private static final Pattern NAME_FORMAT = Pattern.compile("[A-Za-z0-9._-]{1,100}");

  private Consumers() {}

  static ObjectNode listConsumers(ClusterAccess cluster) {
    cluster.checkAdministrator();
    ObjectNode reply = Json.createObject();
    ArrayNode consumers = reply.putArray("consumers");
    update(cluster, ConsumerUpdate.Action.LIST, StoredConsumer.newBuilder(), "")
        .forEach(consumer -> consumers.add(formatConsumer(cluster, consumer)));
    return reply;
  }

  static ObjectNode createConsumer(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    String subject = request.getText("subject", cluster.principal().subject());
    if (subject.isEmpty() || subject.length() > Limits.MAX_NAME_BYTES) {
      throw Arguments.createMalformed(
          "\"subject\" must have 1 to " + Limits.MAX_NAME_BYTES + " characters");
    }
    StoredConsumer.Builder consumer = selectConsumer(request.getText("name")).setSubject(subject);
    setCursor(consumer, FeedCursor.parseStart(request, cluster));
    StoredConsumer created =
        update(cluster, ConsumerUpdate.Action.CREATE, consumer, getSequence(request)).getFirst();
    if (!created.getSubject().equals(subject)) {
      throw new NomadtreeException(
          ErrorCode.ID_REUSED,
          "consumer \"%s\" exists for the subject \"%s\""
              .formatted(created.getName(), created.getSubject()));
    }
    return formatConsumer(cluster, created);
  }

  static ObjectNode acknowledge(ClusterAccess cluster, Arguments request) {
    StoredConsumer.Builder consumer = selectConsumer(request.getText("name"));
    setCursor(consumer, FeedCursor.parse(request.getText("cursor"), cluster));
    updateOwn(cluster, ConsumerUpdate.Action.GET, consumer, "");
    return formatConsumer(
        cluster, updateOwn(cluster, ConsumerUpdate.Action.ADVANCE, consumer, getSequence(request)));
  }

  static ObjectNode deleteConsumer(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    ClientSequences.requireSequence(getSequence(request), "CONSUMERS");
    update(
        cluster,
        ConsumerUpdate.Action.DELETE,
        selectConsumer(request.getText("name")),
        getSequence(request));
    return Json.createObject();
  }

  /**
   * Throws {@code CURSOR_INVALID} if the consumer can have read an epoch that the cluster does not
   * know, as after the restore of an older backup and then of a newer one.
   */
  static FeedCursor getCursor(ClusterAccess cluster, String name) {
    FeedCursor cursor =
        getCursor(updateOwn(cluster, ConsumerUpdate.Action.GET, selectConsumer(name), ""));
    if (!cluster.getEpochs().hasOnlyLatestCutsSince(cursor.epoch())) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID,
          """
          consumer "%s" can have read a history that a restore has left out; read with your last \
          cursor and acknowledge the reply, or without one, start at %s or at the oldest restored \
          timestamp, whichever is lower\
          """
              .formatted(name, Timestamps.format(cursor.limitToBackup(cluster).timestamp())));
    }
    return cursor;
  }

  private static String getSequence(Arguments request) {
    return request.getText("sequence", "");
  }

  private static StoredConsumer.Builder selectConsumer(String name) {
    if (!NAME_FORMAT.matcher(name).matches()) {
      throw Arguments.createMalformed(
          "consumer name \"" + name + "\" must have 1 to 100 letters, digits, '.', '_' or '-'");
    }
    return StoredConsumer.newBuilder().setName(name);
  }

  /** Returns the consumer after the update, or throws unless the caller may use it. */
  private static StoredConsumer updateOwn(
      ClusterAccess cluster,
      ConsumerUpdate.Action action,
      StoredConsumer.Builder consumer,
      String sequence) {
    Principal caller = cluster.principal();
    return update(cluster, action, consumer, sequence).stream()
        .filter(stored -> caller.isAdministrator() || stored.getSubject().equals(caller.subject()))
        .findFirst()
        .orElseThrow(
            () ->
                new NomadtreeException(
                    ErrorCode.NOT_FOUND,
                    "subject \"%s\" has no consumer \"%s\"; an administrator creates it"
                        .formatted(caller.subject(), consumer.getName())));
  }

  private static List<StoredConsumer> update(
      ClusterAccess cluster,
      ConsumerUpdate.Action action,
      StoredConsumer.Builder consumer,
      String sequence) {
    ConsumerUpdate.Builder update =
        ConsumerUpdate.newBuilder().setAction(action).setConsumer(consumer);
    ShardRequest.Builder request =
        ClientSequences.createRequest(sequence)
            .setInspection(InspectionRequest.newBuilder().setConsumers(update));
    return ClusterAccess.await(
            cluster.reads().router().callOwner(NodeId.ROOT.placementKey(), request))
        .getInspection()
        .getConsumers()
        .getConsumersList();
  }

  private static FeedCursor getCursor(StoredConsumer consumer) {
    return new FeedCursor(consumer.getEpoch(), consumer.getPosition(), consumer.getIsReaderEmpty());
  }

  private static void setCursor(StoredConsumer.Builder consumer, FeedCursor cursor) {
    consumer
        .setEpoch(cursor.epoch())
        .setPosition(cursor.timestamp())
        .setIsReaderEmpty(cursor.isReaderEmpty());
  }

  private static ObjectNode formatConsumer(ClusterAccess cluster, StoredConsumer consumer) {
    FeedCursor cursor = getCursor(consumer).limitToBackup(cluster);
    return Json.createObject()
        .put("name", consumer.getName())
        .put("subject", consumer.getSubject())
        .put("cursor", cursor.format(cluster.getEpochs()))
        .put("time", cluster.formatTime(cursor.timestamp()));
  }
}
