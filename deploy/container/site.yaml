# Site a, with one pod for each shard. For another site, replace shortfall-a throughout, and give it a zone of its own. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: shortfall-a
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: shortfall-a}
  ports:
    - {name: peer, port: 7400}
    - {name: client, port: 7401}
    - {name: https, port: 7402}
    - {name: fix, port: 7403}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shortfall-a
spec:
  serviceName: shortfall-a
  replicas: 1
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/instance: shortfall-a}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shortfall, app.kubernetes.io/instance: shortfall-a}
    spec:
      # Name this site's zone. Kubernetes rejects the placeholder, which is not a valid label value.
      nodeSelector:
        topology.kubernetes.io/zone: <zone of site a>
      # If two sites are given one zone, their pods stay pending. A saved fill would otherwise have both copies there.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: shortfall}
                matchExpressions:
                  - {key: app.kubernetes.io/instance, operator: NotIn, values: [shortfall-a]}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # On new volumes, only an operator knows whether the node founds a cluster or replaces a lost node.
        - name: prepare
          image: &image shortfall:local
          command: [sh, -c, "until [ -e /var/lib/shortfall/prepared ]; do sleep 1; done"]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: state, mountPath: /var/lib/shortfall}
            - {name: data, mountPath: /var/lib/shortfall/data}
            - {name: secret, mountPath: /etc/shortfall, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      containers:
        - name: node
          image: *image
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # With no CPU limit, the JVM would size its threads for the whole host.
            - {name: SHORTFALL_JAVA_OPTS, value: "-XX:ActiveProcessorCount=8"}
          # There is no CPU limit, because throttling pauses a leader for long enough to cause an election.
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext: *confined
          volumeMounts: *mounts
          startupProbe:
            httpGet: &alive {path: /healthz, port: 7402, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: *alive
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7402, scheme: HTTPS}
            periodSeconds: 2
      volumes:
        - name: secret
          secret: {secretName: shortfall-a, defaultMode: 288} # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    # Never back up or restore this volume. Its high-water file is what shows that a restored data volume is old.
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOncePod]
        resources: {requests: {storage: 1Gi}}
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources: {requests: {storage: 500Gi}}
---
# This covers every site in the namespace, so it is the same for each.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shortfall
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: shortfall}
