{{- $part := list . "init" }}
# This is no hook, since helm --wait would run one only after the nodes are ready, and they wait for it.
# On a cluster that exists, it only waits until every partition serves.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "tallow.name" $part }}-{{ .Release.Revision }}
  labels: {{- include "tallow.labels" $part | nindent 4 }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "tallow.labels" $part | nindent 8 }}
    spec:
      {{- include "tallow.pod" $part | nindent 6 }}
      restartPolicy: OnFailure
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      containers:
        - {{- include "tallow.container" $part | nindent 10 }}
          args:
            - init
            - --nodes={{ .Values.node.replicas }}
            - --partitions={{ .Values.partitions }}
            - --copies={{ .Values.copies }}
          env: {{- include "tallow.clusterEnv" . | nindent 12 }}
          volumeMounts:
            - {name: cluster, mountPath: /etc/tallow/cluster, readOnly: true}
      volumes: {{- include "tallow.clusterVolume" . | nindent 8 }}
