package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.FieldRules.FieldOperation;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Timeline;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Explains a verdict in sentences, for support staff. */
final class VerdictExplainer {
  private static final int MAX_LISTED_OPERATIONS = 20;

  private final NodeNames names;
  private final Timeline timeline;

  VerdictExplainer(ServerClient server) {
    names = new NodeNames(server);
    timeline = new Timeline(server.getStatus().getTimeCorrections());
  }

  /** Returns a heading and indented sentences. Control characters in users' text are replaced. */
  String explain(TransactionRecord record) {
    List<String> lines = new ArrayList<>(List.of(formatHeading(record)));
    if (record.getTransaction().hasFirstAttempt()) {
      lines.add(
          "It is a retry of transaction %s%s."
              .formatted(
                  TransactionIds.format(record.getTransaction().getFirstAttempt()),
                  record.getFirstAuthor().isEmpty() ? "" : ", from " + record.getFirstAuthor()));
    }
    long firstCommitTimestamp = record.getVerdict().getClaim().getTimestamp();
    if (firstCommitTimestamp != 0) {
      lines.add(
          "A restore lost its first commit, at %s.".formatted(formatTime(firstCommitTimestamp)));
    }
    if (record.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
      explainCommit(record, lines);
    } else {
      explainFailure(record, lines);
      lines.add(explainResolution(record));
      if (!record.hasResolution() && Resolutions.reportsProhibition(record.getVerdict())) {
        listProhibitedWork(record, lines);
      }
    }
    return lines.stream()
        .map(line -> line.replaceAll("\\p{Cc}", "?"))
        .collect(Collectors.joining(System.lineSeparator() + "  "));
  }

  String explainResolution(TransactionRecord record) {
    if (!record.hasResolution()) {
      return "Nobody has retried or dismissed it.";
    }
    return "It was %s %s."
        .formatted(
            record.getResolution().getDismissed() ? "dismissed" : "retried",
            describeCommit(record.getResolution().getResolvedBy()));
  }

  private String formatHeading(TransactionRecord record) {
    Metadata metadata = record.getTransaction().getMetadata();
    return "Transaction %s%s%s%s: %s at %s."
        .formatted(
            TransactionIds.format(record.getVerdict().getTransaction()),
            metadata.getLabel().isEmpty() ? "" : ", " + quote(metadata.getLabel()),
            metadata.getBusinessKey().isEmpty() ? "" : ", key " + quote(metadata.getBusinessKey()),
            record.getAuthor().isEmpty() ? "" : ", from " + record.getAuthor(),
            record.getVerdict().getStatus().name().toLowerCase(Locale.ROOT),
            formatTime(record.getVerdict().getTimestamp()));
  }

  private void explainCommit(TransactionRecord record, List<String> lines) {
    for (int index : record.getVerdict().getFallbackIndexesList()) {
      lines.add(describeOperation(record, index) + " did not hold, so its fallback ran instead.");
    }
    for (int index : record.getVerdict().getNewFallbackIndexesList()) {
      lines.add("The fallback of operation " + index + " had not run at the first commit.");
    }
    for (int index : record.getVerdict().getUnobservedIndexesList()) {
      lines.add(
          describeOperation(record, index) + " replaced data that its author had not observed.");
    }
    for (Redirect redirect : record.getVerdict().getRedirectsList()) {
      lines.add(
          "Operation %d went to %s instead of %s, because of a merge."
              .formatted(
                  redirect.getOperationIndex(),
                  describeNode(record, redirect.getTo()),
                  describeNode(record, redirect.getFrom())));
    }
    if (record.getUsedRecordedGrants()) {
      lines.add("The device's grants at its base allowed it; its current grants would not have.");
    }
  }

  private void explainFailure(TransactionRecord record, List<String> lines) {
    Verdict verdict = record.getVerdict();
    String operation = describeOperation(record, verdict.getOperationIndex());
    if (verdict.hasDependsOn()) {
      lines.add(
          "%s needs transaction %s, which the same device made earlier and which did not commit."
              .formatted(operation, TransactionIds.format(verdict.getDependsOn())));
    } else if (verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED) {
      lines.add("%s failed: %s.".formatted(operation, describeFailure(verdict.getGuardFailure())));
    }
    if (verdict.hasFoundValue()) {
      lines.add(describeOverwrite(record));
    }
    if (verdict.hasError()) {
      lines.add(
          "The error is %s: %s."
              .formatted(verdict.getError().getCode(), verdict.getError().getMessage()));
    }
    if (verdict.hasConflict()) {
      CommittedOperation conflict = verdict.getConflict();
      String kind = TransactionJson.formatKind(conflict.getKind());
      lines.add(
          "The cause is operation %d (%s%s), committed %s."
              .formatted(
                  conflict.getOperationIndex(),
                  kind == null ? "hidden from its author" : kind,
                  conflict.getNode().isEmpty()
                      ? ""
                      : " of " + describeNode(record, conflict.getNode()),
                  describeCommit(conflict)));
    }
    if (verdict.getConflictingIndexesCount() > 0 && !record.hasResolution()) {
      lines.add(
          "A retry must skip or apply each of the operations %s."
              .formatted(verdict.getConflictingIndexesList()));
    }
  }

  private String describeOverwrite(TransactionRecord record) {
    Value found = record.getVerdict().getFoundValue();
    Operation edit = record.getTransaction().getOperations(record.getVerdict().getOperationIndex());
    if (edit.hasMove()) {
      return "A retry moves it out of %s."
          .formatted(describeNode(record, found.getReference().getNode()));
    }
    FieldOperation field = FieldRules.getFieldOperation(edit);
    Value value = field != null ? field.operand() : Values.ofText(edit.getRename().getName());
    return "A retry overwrites %s with %s."
        .formatted(
            Json.format(ValueJson.formatDetailedValue(found)),
            Json.format(ValueJson.formatDetailedValue(value)));
  }

  private void listProhibitedWork(TransactionRecord record, List<String> lines) {
    lines.add("A retry by this ID has your grants and rules for all of its operations:");
    int count = record.getTransaction().getOperationsCount();
    for (int index = 0; index < Math.min(count, MAX_LISTED_OPERATIONS); index++) {
      lines.add("  " + describeOperation(record, index));
    }
    if (count > MAX_LISTED_OPERATIONS) {
      lines.add("  %d more, which --json prints".formatted(count - MAX_LISTED_OPERATIONS));
    }
  }

  private static String describeFailure(GuardFailure failure) {
    return switch (failure) {
      case NODE_ENDED -> "a node that it needs had been deleted or merged";
      case NAME_TAKEN -> "another node had taken the name";
      case VALUE_CHANGED -> "the field had been given another value";
      case POSITION_CHANGED -> "the node had been moved or renamed";
      case CYCLE -> "the node would have become its own ancestor";
      case WRONG_TYPE -> "the field held a value of another type";
      case BOUND_BROKEN -> "the result would have been outside its bounds";
      case PREDICATE_FALSE -> "the field did not have the expected value";
      case CHILDREN_CHANGED -> "the set of children had changed";
      case UNSEEN_CHANGE -> "it would have removed a change that its author had not seen";
      case ALREADY_RESOLVED -> "that transaction had already been retried or dismissed";
      case NODE_REDIRECTED ->
          "it names a node that the retry of work which it needs has redirected";
      case VALUE_ERASED -> "an erasure has removed its value";
      case ATTACHMENT_MISSING -> "the server lacks the content of its attachment";
      case NODE_MISSING -> "it names a node that never existed";
      case SUCCESSOR_CONFLICT -> "work that had followed it has already written the same data";
      case GUARD_FAILURE_UNSPECIFIED, UNRECOGNIZED -> "its guard was false";
    };
  }

  private String describeOperation(TransactionRecord record, int index) {
    List<Operation> operations = record.getTransaction().getOperationsList();
    return index < operations.size()
        ? "Operation %d (%s)".formatted(index, describeAction(record, operations.get(index)))
        : "Operation " + index;
  }

  private String describeAction(TransactionRecord record, Operation operation) {
    FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field != null) {
      return "%s on field %s of %s%s"
          .formatted(
              TransactionJson.formatKind(field.kind()),
              quote(field.field()),
              describeNode(record, field.node()),
              describeOtherwise(record, field));
    }
    return switch (operation.getKindCase()) {
      case INSERT -> "insert under " + describeNode(record, operation.getInsert().getParent());
      case ENSURE ->
          "ensure %s under %s"
              .formatted(
                  quote(operation.getEnsure().getName()),
                  describeNode(record, operation.getEnsure().getParent()));
      case MOVE ->
          "move %s under %s"
              .formatted(
                  describeNode(record, operation.getMove().getNode()),
                  describeNode(record, operation.getMove().getParent()));
      case RENAME ->
          "rename %s to %s"
              .formatted(
                  describeNode(record, operation.getRename().getNode()),
                  quote(operation.getRename().getName()));
      case DELETE -> "delete " + describeNode(record, operation.getDelete().getNode());
      case EXPECT_CHILDREN ->
          "expectChildren of " + describeNode(record, operation.getExpectChildren().getNode());
      case MERGE ->
          "%s %s into %s"
              .formatted(
                  operation.getMerge().getWithChildren() ? "mergeWithChildren" : "merge",
                  describeNode(record, operation.getMerge().getNode()),
                  describeNode(record, operation.getMerge().getInto()));
      case RESOLVE -> "resolve " + TransactionIds.format(operation.getResolve().getTransaction());
      default -> "of an unknown kind";
    };
  }

  private String describeOtherwise(TransactionRecord record, FieldOperation field) {
    return field.otherwise().stream()
        .map(set -> Operation.newBuilder().setSet(set).build())
        .map(set -> ", otherwise " + describeAction(record, set))
        .collect(Collectors.joining());
  }

  /** Prefers the path that the author saw. */
  private String describeNode(TransactionRecord record, ByteString node) {
    return names.describeNode(
        node, record.getTransaction().getBase(), record.getVerdict().getTimestamp());
  }

  private String describeCommit(CommittedOperation operation) {
    return "%sin transaction %s at %s"
        .formatted(
            operation.getAuthor().isEmpty() ? "" : "by " + operation.getAuthor() + " ",
            TransactionIds.format(operation.getTransaction()),
            formatTime(operation.getCommitTimestamp()));
  }

  private String formatTime(long timestamp) {
    return Instant.ofEpochMilli(timeline.toUnixMillis(timestamp)).toString();
  }

  private static String quote(String text) {
    return Json.format(TextNode.valueOf(text));
  }
}
