package io.nomadtree.server.json;

import static io.nomadtree.server.json.ValueJson.formatNode;
import static io.nomadtree.server.json.ValueJson.formatOptional;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.nomadtree.core.Claims;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Writes verdicts and metadata in the JSON of docs/reference/device.md. Not thread-safe. */
public final class VerdictWriter {
  private static final SerializableString TRANSACTION = new SerializedString("transaction");
  private static final SerializableString STATUS = new SerializedString("status");
  private static final SerializableString COMMITTED = new SerializedString("committed");
  private static final SerializableString COMMIT_TIMESTAMP =
      new SerializedString("commitTimestamp");
  private static final SerializableString LABEL = new SerializedString("label");
  private static final SerializableString BUSINESS_KEY = new SerializedString("businessKey");
  private static final SerializableString DEVICE_TIME = new SerializedString("deviceTimeMillis");

  private final JsonGenerator json;
  private final HexWriter hex;

  public VerdictWriter(JsonGenerator json) {
    this.json = json;
    hex = new HexWriter(json);
  }

  public void writeMetadata(Metadata metadata) throws IOException {
    json.writeStartObject();
    json.writeFieldName(LABEL);
    json.writeString(formatOptional(metadata.getLabel()));
    json.writeFieldName(BUSINESS_KEY);
    json.writeString(formatOptional(metadata.getBusinessKey()));
    json.writeFieldName(DEVICE_TIME);
    json.writeNumber(metadata.getDeviceTimeMillis());
    if (metadata.getIsRedacted()) {
      json.writeBooleanField("redacted", true);
    }
    json.writeEndObject();
  }

  public void writeVerdict(Verdict verdict) throws IOException {
    json.writeStartObject();
    writeTransactionMember(verdict);
    writeStatusMember(verdict);
    if (verdict.getClaim().getTimestamp() != 0) {
      json.writeFieldName("firstCommitTimestamp");
      hex.writeTimestamp(verdict.getClaim().getTimestamp());
    }
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      writeCommit(verdict);
    } else {
      writeFailure(verdict);
    }
    json.writeEndObject();
  }

  public void writeTransactionMember(Verdict verdict) throws IOException {
    json.writeFieldName(TRANSACTION);
    hex.writeTransaction(verdict.getTransaction());
  }

  public void writeStatusMember(Verdict verdict) throws IOException {
    json.writeFieldName(STATUS);
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      json.writeString(COMMITTED);
    } else {
      json.writeString(verdict.getStatus().name().toLowerCase(Locale.ROOT));
    }
  }

  private void writeCommit(Verdict verdict) throws IOException {
    json.writeFieldName(COMMIT_TIMESTAMP);
    hex.writeTimestamp(verdict.getTimestamp());
    writeIndexes("fallbacks", verdict.getFallbackIndexesList());
    writeIndexes("newFallbacks", verdict.getNewFallbackIndexesList());
    writeIndexes("unobservedIndexes", verdict.getUnobservedIndexesList());
    if (verdict.getRedirectsCount() > 0) {
      json.writeArrayFieldStart("redirects");
      for (Redirect redirect : verdict.getRedirectsList()) {
        json.writeStartObject();
        json.writeNumberField("operationIndex", redirect.getOperationIndex());
        json.writeStringField("from", formatNode(redirect.getFrom()));
        json.writeStringField("to", formatNode(redirect.getTo()));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private void writeFailure(Verdict verdict) throws IOException {
    json.writeNumberField("operationIndex", verdict.getOperationIndex());
    json.writeFieldName("conflict");
    json.writeTree(
        verdict.hasConflict()
            ? TransactionJson.formatCommittedOperation(verdict.getConflict())
            : null);
    json.writeStringField(
        "dependsOn", verdict.hasDependsOn() ? TransactionIds.format(verdict.getDependsOn()) : null);
    if (verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED) {
      json.writeStringField("guardFailure", verdict.getGuardFailure().name());
    }
    if (Claims.isWaiting(verdict)) {
      json.writeBooleanField("waiting", true);
    }
    writeIndexes("conflictingIndexes", verdict.getConflictingIndexesList());
    if (verdict.hasFoundValue()) {
      json.writeFieldName("foundValue");
      json.writeTree(ValueJson.formatDetailedValue(verdict.getFoundValue()));
    }
    if (verdict.hasError()) {
      json.writeObjectFieldStart("error");
      json.writeStringField("code", verdict.getError().getCode().name());
      json.writeStringField("message", verdict.getError().getMessage());
      json.writeEndObject();
    }
  }

  private void writeIndexes(String key, List<Integer> indexes) throws IOException {
    if (!indexes.isEmpty()) {
      json.writeArrayFieldStart(key);
      for (int index : indexes) {
        json.writeNumber(index);
      }
      json.writeEndArray();
    }
  }
}
