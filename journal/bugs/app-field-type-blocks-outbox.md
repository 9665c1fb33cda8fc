# A field of another type stopped the rep app

Script: `app_field_type_blocks_outbox`. Found by a model's testing of the clients.

**How it showed.** After `"phone": 5550199` was written to one account through `/v1/transact`, the app was blank at every
start. It uploaded no saved order, and never downloaded the correction.

**Cause.** The queries used the SDK's typed getters, which throw for another type. The first rendering failed before the
effect that starts syncing.

**Fix.** The app reads every field through `fields.ts`, which never throws. A number in a text field is shown as text. An amount
of another type is shown as "unknown". Zero would have been simpler, but would have sold a product for nothing. An order with such a price
stays a draft, with a message.

**Cost.** None.

**Test.** "fields of an unexpected type stop no upload, and give no price" in `app.test.ts`.
