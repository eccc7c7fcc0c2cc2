{{- $part := list . "gateway" }}
apiVersion: v1
kind: Service
metadata: {{- include "tallow.metadata" $part | nindent 2 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- include "tallow.labels" $part | nindent 4 }}
  ports:
    - {name: clients, port: 6379}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tallow.metadata" $part | nindent 2 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  progressDeadlineSeconds: 86400
  selector:
    matchLabels: {{- include "tallow.labels" $part | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallow.labels" $part | nindent 8 }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9400"}
    spec:
      {{- include "tallow.pod" $part | nindent 6 }}
      {{- include "tallow.placement" $part | nindent 6 }}
      # A gateway first finishes its clients' writes, which usually takes a moment.
      terminationGracePeriodSeconds: 420
      containers:
        - {{- include "tallow.container" $part | nindent 10 }}
          resources: {{ toJson .Values.gateway.resources }}
          args:
            - gateway
            - --listen=0.0.0.0:6379
            - --http-listen=0.0.0.0:9400
            # Kubernetes updates everything at once. This keeps the old gateways serving until the last node is new.
            - --await-upgrade
            - --seeds={{ include "tallow.addresses" (list . "node") }}
          env:
            {{- include "tallow.clientsEnv" (list . (ternary "password" "gateway-password" (empty .Values.gateway.user))) | nindent 12 }}
            {{- with .Values.gateway.user }}
            - {name: TALLOW_USER, value: {{ quote . }}}
            {{- end }}
            {{- include "tallow.ownEnv" $part | indent 12 }}
          ports:
            - {name: clients, containerPort: 6379}
            - {name: http, containerPort: 9400}
          readinessProbe: {httpGet: {path: /readyz, port: 9400}, periodSeconds: 2, timeoutSeconds: 5}
          lifecycle:
            # New connections go on coming until every machine has heard that the pod is leaving.
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: clients, mountPath: /etc/tallow/clients, readOnly: true}
      volumes: {{- include "tallow.clientsVolume" . | nindent 8 }}
