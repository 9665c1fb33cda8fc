package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The SDK and the server implement the operations separately. Without a concurrent writer, whatever
 * the device accepts must commit, and must yield the tree that the device showed.
 */
class LocalViewAgreementTest extends ClusterTestBase {
  private static final int SYNC_COUNT = 6;
  private static final int TRANSACTIONS_PER_SYNC = 30;

  /** The arguments are two nodes, a name and a number. */
  private static final List<String> TEMPLATES =
      List.of(
          "{'op':'insert','parent':'%1$s','name':'%3$s','placement':'spread'}",
          "{'op':'insert','parent':'%1$s','name':'%3$s','fields':{'n':%4$d}}",
          "{'op':'insert','parent':'%1$s','fields':{'to':{'ref':'%2$s'}},'placement':'spread'}",
          "{'op':'ensure','parent':'%1$s','name':'%3$s'}",
          "{'op':'ensure','parent':'%1$s','name':'%3$s'}",
          "{'op':'set','node':'%1$s','field':'n','value':%4$d}",
          "{'op':'set','node':'%1$s','field':'n','value':null}",
          "{'op':'repoint','node':'%1$s','field':'to','target':'%2$s'}",
          "{'op':'move','node':'%2$s','parent':'%1$s'}",
          "{'op':'move','node':'%2$s','parent':'%1$s'}",
          "{'op':'rename','node':'%2$s','name':'%3$s'}",
          "{'op':'add','node':'%1$s','field':'n','delta':%4$d,'min':0}",
          "{'op':'max','node':'%1$s','field':'n','value':%4$d}",
          "{'op':'min','node':'%1$s','field':'n','value':%4$d}",
          "{'op':'expect','node':'%1$s','field':'n','max':%4$d}",
          "{'op':'expectChildren','node':'%1$s'}",
          "{'op':'delete','node':'%2$s'}",
          "{'op':'merge','node':'%2$s','into':'%1$s'}",
          "{'op':'merge','node':'%2$s','into':'%1$s','withChildren':true}");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 18, 20})
  void commitsWhatTheDeviceShowed(long seed) {
    Random random = new Random(seed);
    for (int syncIndex = 0; syncIndex < SYNC_COUNT; syncIndex++) {
      for (int i = 0; i < TRANSACTIONS_PER_SYNC; i++) {
        // The device rejects many of these, which must change nothing.
        rep.send(createTransaction(random));
      }
      JsonNode expected = removeTimestamps(rep.read("~"));

      rep.syncCommit();
      office.sync();

      assertThat(removeTimestamps(rep.read("~"))).isEqualTo(expected);
      assertThat(rep.read("~")).isEqualTo(office.read("~")).isEqualTo(rep.readAt("~", "latest"));
    }
  }

  /** The second node is never the test's top-level node, which must stay. */
  private String createTransaction(Random random) {
    List<String> nodes = rep.read("~").findValuesAsText("id");
    if (nodes.size() == 1) {
      return JsonDevice.formatTransaction(formatInsert("~", "a", "{}"));
    }
    List<String> operations = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      operations.add(
          String.format(
              TEMPLATES.get(random.nextInt(TEMPLATES.size())),
              nodes.get(random.nextInt(nodes.size())),
              nodes.get(random.nextInt(1, nodes.size())),
              List.of("a", "b", "c").get(random.nextInt(3)),
              random.nextInt(-2, 5)));
    }
    return JsonDevice.formatTransaction(operations.toArray(String[]::new));
  }

  private static JsonNode removeTimestamps(JsonNode tree) {
    ((ObjectNode) tree).remove("validFrom");
    tree.get("children").forEach(LocalViewAgreementTest::removeTimestamps);
    return tree;
  }
}
