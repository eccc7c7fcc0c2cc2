{{- range $component := list "controller" "node" "gateway" }}
{{- $part := list $ $component }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tallow.metadata" $part | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tallow.labels" $part | nindent 6 }}
{{- end }}
