# Three nodes in the namespace `bursa`. It needs Kubernetes 1.28 and the secret `bursa-nodes`.
# docs/operating.md has the commands.
apiVersion: v1
kind: Service
metadata: { name: bursa-nodes, namespace: bursa }
spec:
  clusterIP: None
  # Nodes find each other, and the bootstrap finds them, before any is ready.
  publishNotReadyAddresses: true
  selector: { app: bursa }
  ports:
    - { name: client, port: 7400 }
    - { name: peer, port: 7401 }
---
apiVersion: v1
kind: Service
metadata: { name: bursa, namespace: bursa }
spec:
  selector: { app: bursa }
  ports:
    - { name: client, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: bursa, namespace: bursa }
spec:
  # A new pod counts as a reboot, which needs both other replicas.
  maxUnavailable: 1
  selector:
    matchLabels: { app: bursa }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: bursa, namespace: bursa }
spec:
  serviceName: bursa-nodes
  replicas: 3
  # No node becomes ready alone.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: bursa }
  template:
    metadata:
      labels: { app: bursa }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: bursa }
      containers:
        - name: node
          image: bursa
          imagePullPolicy: IfNotPresent
          args: [node, --data-dir, /etc/bursa/node-$(NODE), --state-dir, /var/lib/bursa/state]
          env:
            - name: NODE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            # The node creates it, since the volume itself is writable by everyone.
            - { name: BURSA_RUNTIME_DIR, value: /run/bursa/records }
          ports:
            - { name: client, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
          # There is no liveness probe: an empty node answers no HTTP, and a failed one exits.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: client, path: /readyz }
            periodSeconds: 1
            failureThreshold: 2
          # A CPU limit would throttle the node, which then hands its shards over.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/bursa, readOnly: true }
            - { name: state, mountPath: /var/lib/bursa }
            - { name: runtime, mountPath: /run/bursa }
      volumes:
        - name: runtime
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
        # Without a subPath, so that running nodes get the files of `rotate-ca`.
        - name: configuration
          secret:
            secretName: bursa-nodes
            defaultMode: 0440
            items:
              - { key: node-0.node.toml, path: node-0/node.toml }
              - { key: node-0.cluster.json, path: node-0/cluster.json }
              - { key: node-0.ca.pem, path: node-0/ca.pem }
              - { key: node-0.node.pem, path: node-0/node.pem }
              - { key: node-0.node.key, path: node-0/node.key }
              - { key: node-1.node.toml, path: node-1/node.toml }
              - { key: node-1.cluster.json, path: node-1/cluster.json }
              - { key: node-1.ca.pem, path: node-1/ca.pem }
              - { key: node-1.node.pem, path: node-1/node.pem }
              - { key: node-1.node.key, path: node-1/node.key }
              - { key: node-2.node.toml, path: node-2/node.toml }
              - { key: node-2.cluster.json, path: node-2/cluster.json }
              - { key: node-2.ca.pem, path: node-2/ca.pem }
              - { key: node-2.node.pem, path: node-2/node.pem }
              - { key: node-2.node.key, path: node-2/node.key }
  volumeClaimTemplates:
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
