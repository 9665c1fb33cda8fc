package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A whole tree in memory, without shards or locks. It never lacks a fact. */
final class MemoryTree implements TreeFacts, TreeEffects {
  private final Map<NodeId, NodeHistory> histories = new LinkedHashMap<>();
  private final Map<Cell, List<FieldVersion>> fields = new LinkedHashMap<>();
  private final List<Reference> references = new ArrayList<>();
  long horizon;

  MemoryTree() {
    histories.put(NodeId.ROOT, NodeHistory.ROOT);
  }

  /** Removes what the transaction with {@code timestamp} wrote. */
  void undo(long timestamp) {
    Predicate<Header> isKept = header -> header.writer().timestamp() != timestamp;
    histories.replaceAll(
        (_, history) ->
            new NodeHistory(
                history.headers().stream().filter(isKept).toList(),
                history.forwardings().stream().filter(isKept).toList()));
    fields.values().forEach(list -> list.removeIf(last -> last.writer().timestamp() == timestamp));
  }

  @Override
  public NodeHistory getHistory(NodeId node) {
    return histories.getOrDefault(node, NodeHistory.EMPTY);
  }

  @Override
  public Header getHeader(NodeId node) {
    return getHistory(node).getLatest();
  }

  @Override
  public void requireHistories(Collection<NodeId> nodes) {}

  @Override
  public void confirmAbsent(NodeId node) {}

  @Override
  public NodeHistory getEnsuredHistory(NodeId parent, NodeId node) {
    return getHistory(node);
  }

  @Override
  public boolean isIdTaken(NodeId node) {
    return !getHistory(node).isEmpty();
  }

  @Override
  public Slot getSlot(NodeId parent, String name, boolean isTaking) {
    return getChildren(parent, 0).live().stream()
        .filter(child -> getHeader(child).name().equals(name))
        .findFirst()
        .map(child -> new Slot(child, true))
        .orElse(Slot.UNUSED);
  }

  @Override
  public List<String> listSpellings(NodeId parent, String name) {
    return getChildren(parent, 0).live().stream()
        .map(child -> getHeader(child).name())
        .filter(spelling -> NodeNames.toNfc(spelling).equals(NodeNames.toNfc(name)))
        .sorted()
        .toList();
  }

  @Override
  public Value getValue(Cell cell) {
    FieldVersion version = findVersion(cell, 0);
    return version == null || getHeader(cell.node()).creator().isAfter(version.writer())
        ? Values.ABSENT
        : version.value();
  }

  @Override
  public FieldVersion findVersion(Cell cell, int age) {
    return fields.getOrDefault(cell, List.of()).stream().skip(age).findFirst().orElse(null);
  }

  @Override
  public FieldVersion findVersionAt(Cell cell, long timestamp) {
    return fields.getOrDefault(cell, List.of()).stream()
        .filter(version -> version.writer().timestamp() <= timestamp)
        .findFirst()
        .orElse(null);
  }

  @Override
  public Set<String> listFieldNames(NodeId node) {
    return fields.keySet().stream()
        .filter(cell -> cell.node().equals(node))
        .map(Cell::name)
        .collect(Collectors.toSet());
  }

  @Override
  public References listReferences(NodeId target, long since, ListSelection selection) {
    return new References(listReferences(target), null);
  }

  private List<Reference> listReferences(NodeId target) {
    return references.stream().filter(reference -> reference.target().equals(target)).toList();
  }

  @Override
  public Children getChildren(NodeId parent, long since) {
    List<NodeId> all = new ArrayList<>(histories.keySet());
    all.removeIf(
        node ->
            node.isRoot()
                || getHistory(node).headers().stream().noneMatch(at -> at.parent().equals(parent)));
    List<NodeId> live = new ArrayList<>(all);
    live.removeIf(
        node ->
            findEnd(node, NodeHistory.LATEST) != null || !getHeader(node).parent().equals(parent));
    return new Children(live, all);
  }

  @Override
  public Subtree getSubtree(NodeId root, long since, ListSelection selection) {
    Subtree subtree =
        new Subtree(
            new LinkedHashMap<>(),
            List.of(root),
            new References(new ArrayList<>(), null),
            /* mayHaveChanged= */ true);
    addMembers(root, subtree);
    return subtree;
  }

  private void addMembers(NodeId node, Subtree subtree) {
    subtree.fieldsByNode().put(node, listFieldNames(node));
    subtree.references().selected().addAll(listReferences(node));
    getChildren(node, 0).live().forEach(child -> addMembers(child, subtree));
  }

  @Override
  public long getHorizon() {
    return horizon;
  }

  @Override
  public void lockStructure(NodeId node) {}

  @Override
  public void lockField(Cell cell, DecodedOperation.FieldAccess access) {}

  @Override
  public void insert(NodeId node, Header header, InsertedFields initialFields) {
    replaceHeader(node, header);
    initialFields
        .decode()
        .forEach(
            field ->
                writeField(new Cell(node, field.getName()), header.writer(), field.getValue()));
  }

  @Override
  public void open(NodeId node, NodeHistory history, Header header) {
    replaceHeader(node, header);
  }

  @Override
  public void replaceHeader(NodeId node, Header header) {
    histories.put(node, getHistory(node).append(header));
  }

  @Override
  public void addForwarding(NodeId node, Header tombstone) {
    replaceHeader(node, tombstone);
  }

  @Override
  public void writeField(Cell cell, Writer writer, Value operand) {
    FieldVersion version = FieldVersion.create(writer, getValue(cell), operand);
    fields.computeIfAbsent(cell, _ -> new ArrayList<>()).addFirst(version);
  }

  @Override
  public void addReferences(NodeId target, List<NodeId> sources, Writer writer) {
    sources.forEach(source -> references.add(new Reference(target, source, writer)));
  }

  @Override
  public void addNameLookup(NodeId node, Writer writer) {
    references.add(Reference.ofNameLookup(node, writer));
  }
}
