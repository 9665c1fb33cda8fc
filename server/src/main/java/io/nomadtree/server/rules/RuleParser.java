package io.nomadtree.server.rules;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.PathPatterns;
import io.nomadtree.protocol.Allowance;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.FieldType;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Seal;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.shard.InstalledRules;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses the JSON of docs/concepts/rules.md. Every error names the rule and the key. */
public final class RuleParser {
  /** The name of the root's ensured child that holds the rules. */
  public static final String NODE_NAME = ".rules";

  public static final NodeId NODE = NodeId.ofEnsured(NodeId.ROOT, NODE_NAME);

  private static final List<OperationKind> FIELD_KINDS =
      List.of(
          OperationKind.INSERT,
          OperationKind.SET,
          OperationKind.ADD,
          OperationKind.MAX,
          OperationKind.MIN);
  private static final List<OperationKind> NODE_KINDS =
      List.of(
          OperationKind.ENSURE,
          OperationKind.MOVE,
          OperationKind.RENAME,
          OperationKind.DELETE,
          OperationKind.MERGE);
  private static final List<String> BOUND_KEYS = List.of("min", "max", "minDelta", "maxDelta");

  private static final Rule BUILT_IN_RULE =
      Rule.newBuilder()
          .setName("only administrators write the rules")
          .addPaths("/" + NODE_NAME)
          .addExceptRoles(InstalledRules.ADMINISTRATOR_ROLE)
          .setSeal(Seal.getDefaultInstance())
          .build();

  private RuleParser() {}

  /** Returns the rules without version and commit. */
  public static RuleSet parseRules(List<JsonNode> rules) {
    RuleSet.Builder result = RuleSet.newBuilder();
    for (JsonNode rule : rules) {
      result.addRules(
          addContext(
              "rules[" + result.getRulesCount() + "]",
              () -> parseRule(new Arguments(rule, "the rule"))));
    }
    // The rules of one token never need more states than all rules together.
    return new CompiledRules(result.addRules(BUILT_IN_RULE).build()).getSource();
  }

  private static Rule parseRule(Arguments json) {
    json.allowKeys("name", "path", "roles", "exceptRoles", "allow", "fields", "sealed");
    List<String> paths = parsePaths(json);
    Rule.Builder rule =
        Rule.newBuilder()
            .setName(json.getText("name", paths.getFirst()))
            .addAllPaths(paths)
            .addAllRoles(json.hasValue("roles") ? parseTexts(json, "roles") : List.of())
            .addAllExceptRoles(
                json.hasValue("exceptRoles") ? parseTexts(json, "exceptRoles") : List.of());
    if (json.hasValue("allow")) {
      rule.setAllow(parseAllowance(new Arguments(json.getValue("allow"), "\"allow\"")));
    }
    json.getOptionalMap("fields")
        .forEach(
            (name, field) ->
                rule.addFields(
                    addContext(
                        "field \"" + name + "\"",
                        () -> parseField(name, new Arguments(field, "the value")))));
    if (json.hasValue("sealed")
        && (!json.getValue("sealed").isBoolean() || json.getFlag("sealed"))) {
      rule.setSeal(parseSeal(json.getValue("sealed")));
    }
    check(
        rule.hasAllow() || rule.getFieldsCount() > 0 || rule.hasSeal(),
        "it needs \"allow\", \"fields\" or \"sealed\"");
    rule.getFieldsList().forEach(field -> checkRetirement(rule, field));
    return rule.build();
  }

  /** A retry by an exempt token would otherwise recreate the old field. */
  private static void checkRetirement(Rule.Builder rule, FieldRule field) {
    check(
        !field.getIsRetired() || rule.getRolesCount() + rule.getExceptRolesCount() == 0,
        "field \"%s\" is retired or renamed for everyone, so its rule takes no roles"
            .formatted(field.getName()));
    check(
        rule.getFieldsList().stream()
            .noneMatch(
                other -> other.getIsRetired() && other.getName().equals(field.getRenamedTo())),
        "field \"%s\" is renamed to \"%s\", which is retired too; name the current field"
            .formatted(field.getName(), field.getRenamedTo()));
  }

  private static Allowance parseAllowance(Arguments json) {
    List<OperationKind> kinds = Stream.concat(FIELD_KINDS.stream(), NODE_KINDS.stream()).toList();
    json.allowKeys(kinds.stream().map(RuleParser::formatKind).toArray(String[]::new));
    Allowance.Builder allowance = Allowance.newBuilder();
    for (OperationKind kind : kinds) {
      String key = formatKind(kind);
      if (FIELD_KINDS.contains(kind) && json.hasValue(key) && !json.getValue(key).isBoolean()) {
        // An insert without fields is an operation too.
        boolean isEmpty = json.getValue(key).isArray() && json.getValue(key).isEmpty();
        allowance
            .addPermissionsBuilder()
            .setKind(kind)
            .addAllFields(isEmpty ? List.of() : parseTexts(json, key));
      } else if (json.getFlag(key)) {
        allowance.addPermissionsBuilder().setKind(kind).addFields("*");
      }
    }
    return allowance.build();
  }

  private static FieldRule parseField(String name, Arguments json) {
    json.allowKeys(
        "type",
        "required",
        "min",
        "max",
        "minDelta",
        "maxDelta",
        "values",
        "copyOf",
        "retired",
        "renamedTo");
    FieldRule.Builder field =
        FieldRule.newBuilder()
            .setName(name)
            .setType(parseType(json))
            .setIsRequired(json.getFlag("required"))
            .setMin(parseBound(json, "min"))
            .setMax(parseBound(json, "max"))
            .setMinDelta(parseBound(json, "minDelta"))
            .setMaxDelta(parseBound(json, "maxDelta"))
            .addAllValues(json.hasValue("values") ? parseValues(json) : List.of())
            .setIsRetired(json.getFlag("retired") || json.hasValue("renamedTo"));
    checkOrder(json, "min", "max");
    checkOrder(json, "minDelta", "maxDelta");
    check(!(field.getIsRetired() && field.getIsRequired()), "a retired field cannot be required");
    if (json.hasValue("renamedTo")) {
      field.setRenamedTo(parseFieldName(json, "renamedTo"));
    }
    if (json.hasValue("copyOf")) {
      Arguments copy = new Arguments(json.getValue("copyOf"), "\"copyOf\"");
      copy.allowKeys("reference", "path", "field");
      field
          .getCopyOfBuilder()
          .setReference(parseFieldName(copy, "reference"))
          .addAllPaths(parsePaths(copy))
          .setField(copy.hasValue("field") ? parseFieldName(copy, "field") : name);
    }
    return field.build();
  }

  private static FieldType parseType(Arguments json) {
    boolean hasBound = BOUND_KEYS.stream().anyMatch(json::hasValue);
    String name = json.getText("type", hasBound ? "decimal" : "any");
    check(
        !hasBound || name.equals("decimal") || name.equals("integer"),
        "bounds need the type decimal or integer, not \"" + name + "\"");
    return switch (name) {
      case "any" -> FieldType.FIELD_TYPE_UNSPECIFIED;
      case "text" -> FieldType.FIELD_TYPE_TEXT;
      case "decimal" -> FieldType.FIELD_TYPE_DECIMAL;
      case "integer" -> FieldType.FIELD_TYPE_INTEGER;
      case "boolean" -> FieldType.FIELD_TYPE_BOOLEAN;
      case "reference" -> FieldType.FIELD_TYPE_REFERENCE;
      default ->
          throw Arguments.createMalformed(
              "\"type\" is \"%s\"; expected text, decimal, integer, boolean, reference or any"
                  .formatted(name));
    };
  }

  private static Seal parseSeal(JsonNode value) {
    if (value.isBoolean()) {
      return Seal.getDefaultInstance();
    }
    Arguments json = new Arguments(value, "\"sealed\"");
    json.allowKeys("field", "values");
    return Seal.newBuilder()
        .setField(parseFieldName(json, "field"))
        .addAllValues(parseValues(json))
        .build();
  }

  /** Adds the other Unicode spellings of each path, as grants do. */
  private static List<String> parsePaths(Arguments json) {
    Set<String> paths = new LinkedHashSet<>();
    for (String path : parseTexts(json, "path")) {
      PathPatterns.parse(path);
      NodeNames.listSpellings(path).forEach(spelling -> paths.add(TreePaths.format(spelling)));
    }
    return List.copyOf(paths);
  }

  private static List<Value> parseValues(Arguments json) {
    List<JsonNode> values = json.getList("values");
    check(!values.isEmpty(), "\"values\" is empty");
    return values.stream()
        .map(value -> ValueJson.parseScalar(value, "an element of \"values\""))
        .toList();
  }

  /** Takes one string, or an array of at least one. */
  private static List<String> parseTexts(Arguments json, String key) {
    List<JsonNode> elements =
        json.getValue(key).isArray() ? json.getList(key) : List.of(json.getValue(key));
    check(!elements.isEmpty(), "\"" + key + "\" is empty");
    return elements.stream().map(element -> Arguments.toText(element, "\"" + key + "\"")).toList();
  }

  private static String parseFieldName(Arguments json, String key) {
    check(!json.getText(key).isEmpty(), "\"" + key + "\" is empty");
    return json.getText(key);
  }

  private static String parseBound(Arguments json, String key) {
    return json.hasValue(key) ? Values.formatDecimal(json.getNumber(key)) : "";
  }

  private static void checkOrder(Arguments json, String lowerKey, String upperKey) {
    check(
        !json.hasValue(lowerKey)
            || !json.hasValue(upperKey)
            || json.getNumber(lowerKey).compareTo(json.getNumber(upperKey)) <= 0,
        "\"%s\" is above \"%s\"".formatted(lowerKey, upperKey));
  }

  private static String formatKind(OperationKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw Arguments.createMalformed(problem);
    }
  }

  private static <T> T addContext(String context, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (NomadtreeException e) {
      throw new NomadtreeException(e.getCode(), context + ": " + e.getMessage(), e);
    }
  }
}
