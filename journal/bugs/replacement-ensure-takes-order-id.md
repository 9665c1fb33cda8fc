# An order's lines went to its container

`clients/replacement_ensure_takes_order_id`, found by a model's testing of the clients area.

## How it showed

A retry replaced an order's insert with an `ensure` of `orders` and an insert. The new order was empty, and `orders` had its line and total.

## Cause

The first node that a replacement created stood for the replaced one.

## Fix

The first insert takes the ID. Without one, the last ensured node stands for it, since parents come first.

## Cost

None known; speed was not measured.

## Test

The vector "an insert takes the ID of the insert that it replaces, also after an ensure" of `conformance/repair.json`.
