{{- if lt (min .Values.node.replicas .Values.controller.replicas) (int64 .Values.copies) }}
{{- fail "node.replicas and controller.replicas must each be at least copies" }}
{{- end }}
{{- range $component := list "controller" "node" }}
{{- $part := list $ $component }}
{{- $own := get $.Values $component }}
{{- $isNode := eq $component "node" }}
{{- /* A node's IP reaches everybody with the map, sooner than through DNS. But certificates have names. */}}
{{- $goesByName := or (not $isNode) $.Values.tls.clients $.Values.tls.cluster }}
{{- $ports := ternary (dict "clients" 6400 "reads" 6500 "peers" 7400 "http" 9400) (dict "control" 7000) $isNode }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tallow.metadata" $part | nindent 2 }}
spec:
  clusterIP: None
  # Members must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "tallow.labels" $part | nindent 4 }}
  ports:
    {{- range $name, $port := $ports }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tallow.metadata" $part | nindent 2 }}
spec:
  serviceName: {{ include "tallow.name" $part }}
  replicas: {{ $own.replicas }}
  # No pod is ready alone, so they start together. An update still replaces one at a time.
  podManagementPolicy: Parallel
  {{- if $goesByName }}
  # Controllers and cluster clients must know the last pod's new address before the next one stops.
  minReadySeconds: {{ add $.Values.dnsCacheSeconds 10 }}
  {{- end }}
  selector:
    matchLabels: {{- include "tallow.labels" $part | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallow.labels" $part | nindent 8 }}
      {{- if $isNode }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9400"}
      {{- end }}
    spec:
      {{- include "tallow.pod" $part | nindent 6 }}
      {{- include "tallow.placement" $part | nindent 6 }}
      # A node first hands over its partitions and answers its clients, which usually takes a moment.
      terminationGracePeriodSeconds: 420
      {{- if $.Values.hostAccess }}
      initContainers:
        - name: set-up
          image: {{ quote $.Values.image }}
          # Only root may read the hardware ID, and some machines have none.
          command:
            - sh
            - -ec
            - |
              chown 10001:10001 /run/tallow /var/cache/tallow
              cat /sys/class/dmi/id/product_uuid > /run/machine/hardware-id || true
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: marks-in-memory, mountPath: /run/tallow}
            - {name: marks-on-disk, mountPath: /var/cache/tallow}
            - {name: machine, mountPath: /run/machine}
      {{- end }}
      containers:
        - {{- include "tallow.container" $part | nindent 10 }}
          resources: {{ toJson $own.resources }}
          args:
            - {{ $component }}
            # Marks belong to a folder's path, so no two pods of a machine may share one.
            - --dir=/data/{{ $.Release.Namespace }}.$(POD)
            - --advertise={{ if $goesByName }}$(POD).{{ include "tallow.domain" $part }}{{ else }}$(POD_IP){{ end }}
            - --zone=$(ZONE)
            - --marks-in-memory=/run/tallow
            - --marks-on-disk=/var/cache/tallow
            - --hardware-id-file=/run/machine/hardware-id
            {{- if $isNode }}
            - --name=$(POD)
            - --machine=$(MACHINE)
            - --listen=0.0.0.0:6400
            - --peer-listen=0.0.0.0:7400
            - --http-listen=0.0.0.0:9400
            {{- else }}
            - --listen=0.0.0.0:7000
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            {{- include "tallow.clusterEnv" $ | nindent 12 }}
            {{- if $isNode }}
            - {name: TALLOW_READ_PORT, value: "6500"}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- include "tallow.clientsEnv" (list $ "password") | nindent 12 }}
            {{- end }}
            {{- include "tallow.ownEnv" $part | indent 12 }}
          ports:
            {{- range $name, $port := $ports }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          {{- if $isNode }}
          readinessProbe: {httpGet: {path: /readyz, port: 9400}, periodSeconds: 2, timeoutSeconds: 5}
          livenessProbe: {httpGet: {path: /healthz, port: 9400}, timeoutSeconds: 10, failureThreshold: 12}
          # A large folder, or the repair of a damaged one, may take an hour to open.
          startupProbe: {httpGet: {path: /healthz, port: 9400}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 1800}
          {{- else }}
          readinessProbe: {tcpSocket: {port: 7000}, periodSeconds: 5}
          {{- end }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: marks-in-memory, mountPath: /run/tallow}
            - {name: marks-on-disk, mountPath: /var/cache/tallow}
            - {name: machine, mountPath: /run/machine, readOnly: true}
            - {name: cluster, mountPath: /etc/tallow/cluster, readOnly: true}
            {{- if $isNode }}
            - {name: clients, mountPath: /etc/tallow/clients, readOnly: true}
            {{- end }}
      volumes:
        {{- if $.Values.hostAccess }}
        - {name: marks-in-memory, hostPath: {path: /run/tallow-pods, type: DirectoryOrCreate}}
        - {name: marks-on-disk, hostPath: {path: /var/cache/tallow-pods, type: DirectoryOrCreate}}
        {{- else }}
        - {name: marks-in-memory, emptyDir: {medium: Memory}}
        - {name: marks-on-disk, emptyDir: {}}
        {{- end }}
        - {name: machine, emptyDir: {medium: Memory}}
        {{- include "tallow.clusterVolume" $ | nindent 8 }}
        {{- if $isNode }}
        {{- include "tallow.clientsVolume" $ | nindent 8 }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.storage }}}
{{- end }}
