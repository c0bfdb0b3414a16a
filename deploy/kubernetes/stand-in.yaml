# A temporary empty process that answers for the pod of a dead host during a cold start.
# Replace NODE_ID with that pod's name; see "Dead host during a cold start" in docs/deployment.md.
apiVersion: v1
kind: Pod
metadata:
  # Without the label "app: quorate" it gets no clients and may share a host with another node.
  name: NODE_ID-stand-in
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
  containers:
    - name: quorate
      image: quorate:0.6.0
      env:
        - name: POD_IP
          valueFrom: {fieldRef: {fieldPath: status.podIP}}
        - name: NAMESPACE
          valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
        - {name: DOMAIN, value: quorate-peers.$(NAMESPACE).svc}
      args:
        - serve
        - --cluster-name=$(NAMESPACE)
        - --node-id=NODE_ID
        - --data-dir=/var/lib/quorate/data
        - --runtime-dir=/var/lib/quorate/run
        - --peer-addr=[$(POD_IP)]:4002
        - --join=quorate-0.$(DOMAIN):4002,quorate-1.$(DOMAIN):4002,quorate-2.$(DOMAIN):4002,quorate-3.$(DOMAIN):4002,quorate-4.$(DOMAIN):4002
        - --cluster-secret-file=/etc/quorate/cluster-secret
      resources:
        limits: {memory: 1Gi}
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts:
        - {name: data, mountPath: /var/lib/quorate}
        - {name: credentials, mountPath: /etc/quorate, readOnly: true}
  volumes:
    - {name: data, emptyDir: {}}
    - {name: credentials, secret: {secretName: quorate, defaultMode: 0440}}
