# Three nodes in the namespace nomadtree. docs/start/containers.md creates the secret, and founds the cluster.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: nomadtree
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: nomadtree}
  ports:
    - {name: api, port: 7400}
    - {name: peer, port: 7450}
---
apiVersion: v1
kind: Service
metadata:
  name: api
  namespace: nomadtree
spec:
  selector: {app: nomadtree}
  ports:
    - {name: api, port: 7400}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: nomadtree
  namespace: nomadtree
spec:
  podSelector:
    matchLabels: {app: nomadtree}
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7450}]
      from:
        - podSelector:
            matchLabels: {app: nomadtree}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: nomadtree
  namespace: nomadtree
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: nomadtree}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: nomadtree
  namespace: nomadtree
spec:
  serviceName: nodes
  replicas: 3
  # The first pod cannot become ready alone.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: nomadtree}
  template:
    metadata:
      labels: {app: nomadtree}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: nomadtree}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: nomadtree}
      containers:
        - name: node
          image: nomadtree:0.5.0
          # Pod 0 is node 1. Links let the node see renewed certificates.
          command:
            - bash
            - -ec
            - |
              prefix=/etc/nomadtree/node-$((${HOSTNAME##*-} + 1)).
              for file in "$prefix"*; do ln -sf "$file" "${file#"$prefix"}"; done
              cp --remove-destination "${prefix}node.json" node.json
              exec nomadtree server --config node.json
          env:
            - {name: NOMADTREE_JAVA_OPTS, value: -Xmx8g}
          ports:
            - {name: api, containerPort: 7400}
            - {name: peer, containerPort: 7450}
          resources:
            requests: {cpu: "8", memory: 16Gi}
          # There is no liveness probe: a node exits by itself after a disk error, and one that waits must not be restarted.
          readinessProbe:
            httpGet: {path: /ready, port: api, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/nomadtree, readOnly: true}
            - {name: identity, mountPath: /var/lib/nomadtree}
            - {name: data, mountPath: /var/lib/nomadtree/data}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: nomadtree, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    # It records that the node has held data, so that an empty data volume counts as a loss.
    - metadata: {name: identity}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
