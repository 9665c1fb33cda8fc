import { useState } from "preact/hooks";
import { signIn } from "../api.js";
import { ErrorBanner } from "./controls.js";

export function SignInPage({ error }: { error?: string }) {
  const [token, setToken] = useState("");
  return (
    <form
      class="card sign-in"
      onSubmit={(event) => {
        event.preventDefault();
        signIn(token);
      }}
    >
      <h1>
        <img src="icon.svg" alt="" /> nomadtree console
      </h1>
      <ErrorBanner text={error} />
      <label>
        Administrator or support token
        <input
          type="password"
          autocomplete="off"
          required
          pattern="\s*[\w.\-]+\s*"
          title="A token has only letters, digits, dots, hyphens and underscores."
          onInput={(event) => setToken(event.currentTarget.value)}
        />
      </label>
      <p class="muted">
        The cluster's directory has one in <code>admin.token</code>. Only this tab keeps it.
      </p>
      <button class="primary">Sign in</button>
    </form>
  );
}
