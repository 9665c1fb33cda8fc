# A running `nomadtree device` missed a new certificate authority

- **Found by:** a model, testing the area `workweek`.
- **How it showed:** during a rotation of the certificates, it stopped syncing, although its `ca.pem` had both authorities.
- **Cause:** it read the URLs and the token before each request, but the CA file only once.
- **Fix:** it makes a new connection once the file's modification time has changed.
- **Cost:** one more `stat` for each request.
- **Test:** `EndpointConnectionTest`.
