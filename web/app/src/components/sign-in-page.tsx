import { useState } from "preact/hooks";
import { signIn } from "../session.js";
import { ErrorMessage, Form } from "./controls.js";

export function SignInPage({ initialError }: { initialError?: string }) {
  const [link, setLink] = useState("");
  const [error, setError] = useState(initialError);
  const submit = async () => {
    if (await signIn(link)) {
      location.reload();
    } else {
      setError("That is not a sign-in link or token.");
    }
  };
  return (
    <Form class="card sign-in" onSubmit={() => void submit()}>
      <img src="icon.svg" alt="" />
      <h1>Nordane Sales</h1>
      <label>
        <small>Sign-in link or token</small>
        <input
          required
          autocomplete="off"
          value={link}
          onInput={(event) => setLink(event.currentTarget.value)}
        />
      </label>
      <ErrorMessage text={error} />
      <button class="primary">Sign in</button>
      <small>
        <code>nomadtree demo --keep-running</code> prints links for two reps.
      </small>
    </Form>
  );
}
