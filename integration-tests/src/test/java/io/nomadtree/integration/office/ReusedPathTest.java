package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class ReusedPathTest extends OfficeTestBase {
  @Test
  void selectsTheNodeThatHadThePathLastBeforeTheUpperBound() {
    String first = admin.getId("~/west/acme");
    String deletion = admin.commit("{'op':'delete','node':'~/west/acme'}");
    admin.commit(formatInsert("~/west", "acme", "{}"));

    JsonNode history = admin.get("/v1/history?node=~/west/acme&to=%s", deletion);

    assertThat(history.get("node").textValue()).isEqualTo(first);
    assertThat(history.get("versions")).hasSize(2);
  }
}
