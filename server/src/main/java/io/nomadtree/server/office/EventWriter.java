package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.HexWriter;
import io.nomadtree.server.json.OperationWriter;
import io.nomadtree.server.json.VerdictWriter;
import java.io.IOException;
import java.time.Instant;

/** Writes the events of docs/office/back-office.md to one generator. Not thread-safe. */
final class EventWriter {
  /** Writes further members into the open object of an event. */
  interface Completer {
    void writeMembers(TransactionRecord record, JsonGenerator json) throws IOException;
  }

  /** {@code verdict} is what the reader may see of that of {@code operations}. */
  record Event(EventOperations operations, Verdict verdict) {}

  private static final SerializableString FIRST_ATTEMPT = new SerializedString("firstAttempt");
  private static final SerializableString TIMESTAMP = new SerializedString("timestamp");
  private static final SerializableString TIME = new SerializedString("time");
  private static final SerializableString AUTHOR = new SerializedString("author");
  private static final SerializableString UPLOADER = new SerializedString("uploader");
  private static final SerializableString METADATA = new SerializedString("metadata");
  private static final SerializableString VERDICT = new SerializedString("verdict");
  private static final SerializableString EFFECTS = new SerializedString("effects");
  private static final SerializableString OPERATIONS = new SerializedString("operations");
  private static final SerializableString RESOLVES = new SerializedString("resolves");

  private final ClusterAccess cluster;
  private final Completer completer;
  private final JsonGenerator json;
  private final HexWriter hex;
  private final VerdictWriter verdicts;
  private final OperationWriter operationWriter;

  /** The events of an upload have one millisecond, and so one {@code time}. */
  private long timeMillis = -1;

  private SerializableString time = new SerializedString("");

  EventWriter(ClusterAccess cluster, Completer completer, JsonGenerator json) {
    this.cluster = cluster;
    this.completer = completer;
    this.json = json;
    hex = new HexWriter(json);
    verdicts = new VerdictWriter(json);
    operationWriter = new OperationWriter(json);
  }

  void writeEvent(Event event) throws IOException {
    EventSource source = event.operations.source();
    TransactionRecord record = source.record();
    json.writeStartObject();
    verdicts.writeTransactionMember(event.verdict);
    json.writeFieldName(FIRST_ATTEMPT);
    hex.writeTransaction(Resolutions.getOldestAttempt(record.getTransaction()));
    verdicts.writeStatusMember(event.verdict);
    writeTime(source.getTimestamp());
    json.writeFieldName(AUTHOR);
    json.writeString(
        record.getFirstAuthor().isEmpty() ? record.getAuthor() : record.getFirstAuthor());
    json.writeFieldName(UPLOADER);
    json.writeString(record.getAuthor());
    json.writeFieldName(METADATA);
    verdicts.writeMetadata(record.getTransaction().getMetadata());
    json.writeFieldName(VERDICT);
    verdicts.writeVerdict(event.verdict);
    writeOperations(EFFECTS, event.operations, source.isCommitted());
    writeOperations(OPERATIONS, event.operations, !source.isCommitted());
    writeResolves(source);
    completer.writeMembers(record, json);
    json.writeEndObject();
  }

  private void writeTime(long timestamp) throws IOException {
    long dateMillis = cluster.reads().clock().getTime().getDateMillis(timestamp);
    if (dateMillis != timeMillis) {
      timeMillis = dateMillis;
      time = new SerializedString(Instant.ofEpochMilli(dateMillis).toString());
    }
    json.writeFieldName(TIMESTAMP);
    hex.writeTimestamp(timestamp);
    json.writeFieldName(TIME);
    json.writeString(time);
  }

  private void writeOperations(SerializableString key, EventOperations operations, boolean applies)
      throws IOException {
    json.writeFieldName(key);
    if (applies) {
      operations.writeArray(json, operationWriter);
    } else {
      json.writeStartArray();
      json.writeEndArray();
    }
  }

  private void writeResolves(EventSource source) throws IOException {
    json.writeFieldName(RESOLVES);
    json.writeStartArray();
    for (Operation operation : source.record().getTransaction().getOperationsList()) {
      if (operation.hasResolve() && source.isCommitted()) {
        json.writeStartObject();
        json.writeFieldName("transaction");
        hex.writeTransaction(operation.getResolve().getTransaction());
        json.writeBooleanField("dismissed", operation.getResolve().getDismissed());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
