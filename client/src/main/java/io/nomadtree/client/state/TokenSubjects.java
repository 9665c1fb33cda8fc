package io.nomadtree.client.state;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Base64;

/** Reads the {@code sub} claim of a JWT. Only the server checks the signature. */
final class TokenSubjects {
  private static final JsonFactory JSON = new JsonFactory();

  private TokenSubjects() {}

  /** Returns the empty string if {@code token} has no subject, in which case no node accepts it. */
  static String parseSubject(String token) {
    String[] parts = token.split("\\.", -1);
    if (parts.length != 3) {
      return "";
    }
    try (JsonParser claims = JSON.createParser(Base64.getUrlDecoder().decode(parts[1]))) {
      claims.nextToken();
      for (String name = claims.nextFieldName(); name != null; name = claims.nextFieldName()) {
        if (claims.nextToken() == JsonToken.VALUE_STRING && name.equals("sub")) {
          return claims.getText();
        }
        claims.skipChildren();
      }
      return "";
    } catch (IOException | IllegalArgumentException e) {
      return "";
    }
  }
}
