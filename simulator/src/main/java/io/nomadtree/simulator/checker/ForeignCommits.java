package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries the effects of a commit to the parts of a history that do not check it. They trust its
 * verdict, because its own part reports a wrong one.
 */
final class ForeignCommits {
  private ForeignCommits() {}

  /** Returns, by part, what each part other than {@code ownPart} needs of {@code commit}. */
  static Map<Integer, ForeignCommit> projectCommit(
      TransactionEntry commit, int ownPart, PartPlan plan) {
    Transaction transaction = commit.decodeContent();
    Map<Integer, Transaction.Builder> projections = new TreeMap<>();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      BitSet parts = new BitSet();
      ModelOperations.listNamedNodes(operation).forEach(node -> parts.or(plan.getParts(node)));
      FieldOperation.listOtherwise(operation)
          .forEach(set -> parts.or(plan.getParts(set.getNode())));
      parts.clear(ownPart);
      for (int part = parts.nextSetBit(0); part >= 0; part = parts.nextSetBit(part + 1)) {
        Transaction.Builder projection =
            projections.computeIfAbsent(
                part,
                _ -> Transaction.newBuilder().setId(commit.getId()).setBase(transaction.getBase()));
        // The ID of an inserted node has the index of its operation.
        while (projection.getOperationsCount() < index) {
          projection.addOperations(Operation.getDefaultInstance());
        }
        projection.addOperations(operation);
      }
    }
    Map<Integer, ForeignCommit> messages = new TreeMap<>();
    projections.forEach(
        (part, projection) ->
            messages.put(
                part,
                ForeignCommit.newBuilder()
                    .setContent(projection.build().toByteString())
                    .setVerdict(commit.getVerdict())
                    .addAllSubjects(commit.getSubjects())
                    .setSendTimeNanos(commit.getSendTimeNanos())
                    .setVerdictTimeNanos(commit.getVerdictTimeNanos())
                    .build()));
    return messages;
  }

  /** Reads files of varint-delimited {@link ForeignCommit}. */
  static List<TransactionEntry> readCommits(List<Path> files) throws IOException {
    List<TransactionEntry> entries = new ArrayList<>();
    Map<String, TransactionEntry.Sender> sendersBySubject = new HashMap<>();
    for (Path file : files) {
      try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
        ForeignCommit commit;
        while ((commit = ForeignCommit.parseDelimitedFrom(input)) != null) {
          TransactionEntry entry =
              new TransactionEntry(commit.getVerdict().getTransaction(), commit.getContent());
          for (String subject : commit.getSubjectsList()) {
            entry.addSend(
                sendersBySubject.computeIfAbsent(subject, ForeignCommits::createSender),
                commit.getSendTimeNanos());
          }
          entry.setVerdict(commit.getVerdict(), commit.getVerdictTimeNanos());
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Applies the operations of {@code chain} whose nodes {@code tree} has. */
  static void applyCommit(ModelTree tree, Chain chain) {
    while (chain.getIndex() < chain.getTransaction().getOperationsCount()) {
      chain.applyOperation(findOutcome(tree, chain));
    }
  }

  /** A guard and its fallback can be in different parts, so the verdict selects between them. */
  private static @Nullable Outcome findOutcome(ModelTree tree, Chain chain) {
    Operation operation = chain.getOperation();
    if (operation.getKindCase() == Operation.KindCase.KIND_NOT_SET) {
      return null;
    }
    List<SetField> otherwise = FieldOperation.listOtherwise(operation);
    if (otherwise.isEmpty()) {
      return Evaluation.evaluate(tree, chain).getOutcome();
    }
    if (!chain.getEntry().getVerdict().getFallbackIndexesList().contains(chain.getIndex())) {
      return Evaluation.evaluate(tree, chain, replaceOtherwise(operation, List.of())).getOutcome();
    }
    return new Outcome(
        replaceOtherwise(
            operation,
            otherwise.stream().filter(set -> tree.findNode(set.getNode()) != null).toList()),
        FieldOperation.of(operation).nodeId(),
        /* runsFallback= */ true,
        /* isParentForwarded= */ false,
        List.of(),
        List.of(),
        List.of());
  }

  private static Operation replaceOtherwise(Operation operation, List<SetField> otherwise) {
    Operation.Builder builder = operation.toBuilder();
    if (operation.hasAdd()) {
      builder.getAddBuilder().clearOtherwise().addAllOtherwise(otherwise);
    } else {
      builder.getExpectBuilder().clearOtherwise().addAllOtherwise(otherwise);
    }
    return builder.build();
  }

  private static TransactionEntry.Sender createSender(String subject) {
    return new TransactionEntry.Sender(
        new DeviceEntry(subject), new Grants(Credentials.newBuilder().setAuthor(subject).build()));
  }
}
