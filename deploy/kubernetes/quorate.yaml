# A secured five-node cluster. It needs the Secret "quorate"; see docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: quorate-peers
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: quorate}
  ports:
    - {name: peer, port: 4002}
---
apiVersion: v1
kind: Service
metadata:
  name: quorate
spec:
  selector: {app: quorate}
  ports:
    - {name: https, port: 4001}
    - {name: postgres, port: 4003}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorate
spec:
  # One planned disruption leaves room for one failure.
  maxUnavailable: 1
  selector:
    matchLabels: {app: quorate}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quorate
spec:
  serviceName: quorate-peers
  replicas: 5
  # Bootstrap and cold start need every pod before any is ready.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while lower ordinals are down. Use restart.sh instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: quorate}
  template:
    metadata:
      labels: {app: quorate}
    spec:
      # The preStop hook, --drain-timeout, and 15 s more.
      terminationGracePeriodSeconds: 35
      automountServiceAccountToken: false
      # The variables for the Service "quorate" would share the prefix of the node's settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Use DoNotSchedule if every host has a zone label, so that no volume is created in a crowded zone.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: quorate}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: quorate}
      initContainers:
        # The kubelet creates a hostPath directory for root, and fsGroup does not apply to it.
        - name: set-runtime-owner
          image: busybox:1.37
          command: [chown, "10001:10001", /run/quorate]
          env:
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: runtime, mountPath: /run/quorate, subPathExpr: $(NAMESPACE)}
      containers:
        - name: quorate
          image: quorate:0.6.0
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # From 1.35, Kubernetes copies this label from the host to the pod. Before that it is empty.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: DOMAIN
              value: quorate-peers.$(NAMESPACE).svc
          args:
            - serve
            - --cluster-name=$(NAMESPACE)
            - --node-id=$(POD)
            - --zone=$(ZONE)
            - --data-dir=/var/lib/quorate/data
            - --runtime-dir=/run/quorate
            - --http-addr=0.0.0.0:4001
            - --peer-addr=0.0.0.0:4002
            - --advertise-http-addr=$(POD).$(DOMAIN):4001
            - --advertise-peer-addr=$(POD).$(DOMAIN):4002
            - --join=quorate-0.$(DOMAIN):4002,quorate-1.$(DOMAIN):4002,quorate-2.$(DOMAIN):4002,quorate-3.$(DOMAIN):4002,quorate-4.$(DOMAIN):4002
            - --cluster-secret-file=/etc/quorate/cluster-secret
            - --admin-password-file=/etc/quorate/admin-password
            - --tls-host=quorate,quorate.$(NAMESPACE),quorate.$(NAMESPACE).svc,quorate.$(NAMESPACE).svc.cluster.local
          ports:
            - {name: https, containerPort: 4001}
            - {name: peer, containerPort: 4002}
            - {name: postgres, containerPort: 4003}
          # The Service must drop the pod before it refuses connections. This action needs Kubernetes 1.30.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
            # The node divides this limit between its cache and requests. Without one it takes half of the host.
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quorate}
            - {name: runtime, mountPath: /run/quorate, subPathExpr: $(NAMESPACE)}
            - {name: credentials, mountPath: /etc/quorate, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        # The host's /run is a tmpfs. Unlike a memory-backed emptyDir, it keeps the continuity token
        # when the pod is recreated on the same host.
        - name: runtime
          hostPath: {path: /run/quorate-pods, type: DirectoryOrCreate}
        - name: credentials
          secret: {secretName: quorate, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
