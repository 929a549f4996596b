# Five nodes with TLS, in the namespace `stratum`. docs/install.md has the steps, and says what has
# not been tried. Set `image`, and the sizes that suit you.

apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: stratum}
spec:
  clusterIP: None
  # No node is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: stratum}
  ports:
    - {name: peers, port: 7004}
---
apiVersion: v1
kind: Service
metadata: {name: stratum, namespace: stratum}
spec:
  selector: {app.kubernetes.io/name: stratum}
  ports:
    - {name: https, port: 7000}
    - {name: tables, port: 7001}
    - {name: zookeeper, port: 7002}
    - {name: etcd, port: 7003}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: stratum, namespace: stratum}
spec:
  # Two of five may be down, and one of those is kept for accidents.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: stratum}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: stratum, namespace: stratum}
spec:
  replicas: 5
  serviceName: nodes
  # Started in order, the first would wait for the rest for ever. An update still goes one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: stratum}
  template:
    metadata:
      labels: {app.kubernetes.io/name: stratum}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        runAsGroup: 7000
        fsGroup: 7000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: stratum}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: stratum}
      containers:
        - name: stratum
          image: registry.example.net/stratum:0.9.0
          command: [sh, -ec]
          # The config stands here, so that a change to it restarts the pods one at a time.
          args:
            - |
              umask 077
              cat >/tmp/stratum.toml <<END
              cluster = "stratum"
              secret = '$SECRET'
              node = "$POD"
              host = "$POD.nodes.stratum.svc"
              bind = "0.0.0.0"
              port = 7000
              health_port = 7010
              data = "/var/lib/stratum/data"

              [seeds]
              stratum-0 = "stratum-0.nodes.stratum.svc:7004"
              stratum-1 = "stratum-1.nodes.stratum.svc:7004"
              stratum-2 = "stratum-2.nodes.stratum.svc:7004"
              stratum-3 = "stratum-3.nodes.stratum.svc:7004"
              stratum-4 = "stratum-4.nodes.stratum.svc:7004"

              [tls]
              ca = "/etc/stratum/certs/ca.pem"
              crl = "/etc/stratum/certs/ca.crl"
              cert = "/etc/stratum/certs/n${POD##*-}.pem"
              key = "/etc/stratum/certs/n${POD##*-}.key"

              [tuning]
              threads = 4
              # Longer than a pod and its volume take to move to another machine.
              replace_after = "10m"
              END
              exec stratum node --config /tmp/stratum.toml
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: SECRET
              valueFrom:
                secretKeyRef: {name: secret, key: secret}
          # A new pod is not ready until this has passed once, so an update waits until the next one may stop.
          startupProbe:
            httpGet: {path: /healthz, port: 7010}
            periodSeconds: 2
            timeoutSeconds: 2
            # It must never restart a node that waits or catches up.
            failureThreshold: 1000000000
          # From then on it keeps its clients while it serves any of its shards.
          readinessProbe:
            httpGet: {path: /readyz, port: 7010}
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no liveness probe, since a restart does not help a node that waits or catches up.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            # The stores take half of this. Without it they would take half of the machine.
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/stratum}
            - {name: certs, mountPath: /etc/stratum/certs, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: certs
          secret: {secretName: certs, defaultMode: 0440}
        - name: tmp
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
