package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each row queues the rep's operations offline, commits the office's, and then syncs the rep. The
 * last column is the kind of the office's operation that the refusal names, or empty for a commit.
 * Operations are in the short form that {@link #formatOperation} expands.
 */
class ValidationTableTest extends ClusterTestBase {
  @ParameterizedTest(name = "{0} after {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          insert west/acme a            | insert west/acme b                             |
          insert west/acme a            | move west/acme east; rename east/acme x        |
          insert west/acme a            | insert west/acme a                             | insert
          insert west/acme a            | delete west                                    | delete
          link east a west/bolt         | delete west/bolt                               | delete
          ensure west/acme a            | ensure west/acme a                             |
          ensure west/acme a            | insert west/acme a                             | insert
          ensure west/acme a            | delete west/acme                               | delete
          set west/acme phone '2'       | set west/acme fax '3'                          |
          set west/acme phone '2'       | set west/acme phone '2'                        |
          set west/acme phone '2'       | set west/acme phone '3'; set west/acme phone '1' |
          set west/acme phone '2'       | move west/acme east                            |
          set west/acme phone null      | set west/acme phone '3'                        | set
          set west/acme phone '2'       | delete west                                    | delete
          add west/acme total 12; set west/acme total 0 | add west/acme total 30         | add
          repoint east to west/bolt     | move west/bolt stock; set stock/bolt total 1   |
          pin east to west/bolt         | delete west/bolt                               |
          repoint east to west/bolt     | delete west                                    | delete
          repoint east to west/bolt     | repoint east to stock                          | repoint
          move west/acme east           | insert west/acme a; rename west/acme x         |
          move west/acme east           | move west/acme east                            |
          move west/acme east           | move west/acme stock                           | move
          move west/acme east           | insert east acme                               | insert
          move west/acme east           | delete east                                    | delete
          move west east                | move east west/acme                            | move
          move west east                | move east stock; move stock west/bolt          | move
          rename west/acme x            | move west/acme east; set east/acme phone '3'   |
          rename west/acme x            | rename west/acme x                             |
          rename west/acme x            | rename west/acme y                             | rename
          rename west/acme x            | rename west/bolt x                             | rename
          take stock available -5       | take stock available -5                        |
          add stock available -5        | set stock available 0                          |
          take stock available -5       | take stock available -6                        | add
          add stock available -5        | set stock available 'none'                     | set
          add west/acme total 1         | delete west/acme                               | delete
          max west/acme visit '2027-01' | max west/acme visit '2027-02'                  |
          min stock price 9             | set stock price 8                              |
          max stock price 11            | set stock price 'ask'                          | set
          min west/acme total -1        | delete west                                    | delete
          delete west/acme              | delete west/acme                               |
          delete west/acme              | delete west                                    |
          delete west                   | delete west/acme                               |
          delete west/acme              | move west east                                 |
          delete west                   | insert west/acme a                             | insert
          delete west                   | add west/acme total 1                          | add
          delete west                   | rename west/acme x                             | rename
          delete west                   | move east west/acme                            | move
          delete west/acme              | move west/acme east                            | move
          delete west                   | repoint east to west/acme                      | repoint
          expect west/acme hold false   | set west/acme phone '3'                        |
          atMost stock price 11         | set stock price 11                             |
          atMost stock price 11         | set stock price 11.01                          | set
          expect west/acme fax null     | set west/acme fax '3'                          | set
          expect west/acme hold false   | delete west                                    | delete
          expectChildren west           | set west/acme phone '3'; insert west/acme a    |
          expectChildren west           | insert west a                                  | insert
          expectChildren west           | move west/acme east                            | move
          expectChildren west           | delete west/bolt                               | delete
          set west/acme phone '2'       | expect west/acme phone '1'; expectChildren west |
          insert west/bolt a            | merge west/bolt west/acme                      |
          add west/bolt total 1         | merge west/bolt west/acme; merge west/acme east |
          move stock west/bolt          | merge west/bolt east                           |
          repoint stock to west/bolt    | merge west/bolt east                           |
          set west/bolt total 1         | merge west/bolt west/acme                      | merge
          insert west/bolt a            | merge west east                                | merge
          merge west/bolt west/acme     | insert west/bolt a                             | insert
          merge west/bolt west/acme     | delete west/acme                               | delete
          """)
  void refusesOnlyWhatDoesNotCommute(
      String repOperations, String officeOperations, String conflictKind) {
    rep.transact(formatOperations(repOperations));
    List<String> officeTransactions = new ArrayList<>();
    for (String operation : formatOperations(officeOperations)) {
      officeTransactions.add(office.transact(operation));
    }
    office.syncCommit();
    JsonNode treeBefore = office.read("~");

    JsonNode verdict = rep.sync().getFirst();

    assertThat(verdict.get("status").asText())
        .as(verdict.toString())
        .isEqualTo(conflictKind == null ? "committed" : "refused");
    if (conflictKind != null) {
      assertThat(verdict.at("/conflict/op").asText()).isEqualTo(conflictKind);
      assertThat(verdict.at("/conflict/transaction").asText()).isIn(officeTransactions);
      assertThat(rep.read("~")).isEqualTo(treeBefore);
    }
    office.sync();
    assertThat(office.read("~")).isEqualTo(rep.read("~")).isEqualTo(rep.readAt("~", "latest"));
  }

  private static String[] formatOperations(String operations) {
    return List.of(operations.split("; ", -1)).stream()
        .map(ValidationTableTest::formatOperation)
        .toArray(String[]::new);
  }

  private static String formatOperation(String operation) {
    String[] words = operation.split(" ", -1);
    String template =
        switch (words[0]) {
          case "insert" -> "'op':'insert','parent':'~/%2$s','name':'%3$s','placement':'spread'";
          case "link" ->
              "'op':'insert','parent':'~/%2$s','name':'%3$s','fields':{'to':{'ref':'~/%4$s'}}";
          case "ensure" -> "'op':'ensure','parent':'~/%2$s','name':'%3$s'";
          case "set", "max", "min" -> "'op':'%s','node':'~/%s','field':'%s','value':%s";
          case "repoint" -> "'op':'%s','node':'~/%s','field':'%s','target':'~/%s'";
          case "pin" ->
              "'op':'repoint','node':'~/%2$s','field':'%3$s','target':'~/%4$s','pinned':true";
          case "move" -> "'op':'%s','node':'~/%s','parent':'~/%s'";
          case "rename" -> "'op':'%s','node':'~/%s','name':'%s'";
          case "add" -> "'op':'%s','node':'~/%s','field':'%s','delta':%s";
          case "take" -> "'op':'add','node':'~/%2$s','field':'%3$s','delta':%4$s,'min':0";
          case "expect" -> "'op':'%s','node':'~/%s','field':'%s','equals':%s";
          case "atMost" -> "'op':'expect','node':'~/%2$s','field':'%3$s','max':%4$s";
          case "merge" -> "'op':'%s','node':'~/%s','into':'~/%s'";
          default -> "'op':'%s','node':'~/%s'";
        };
    return "{" + String.format(template, (Object[]) words) + "}";
  }
}
