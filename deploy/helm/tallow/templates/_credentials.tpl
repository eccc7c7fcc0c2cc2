{{/* Credentials. Each of these takes the root context. Those in files are rotated without a restart. */}}

{{- define "tallow.clusterEnv" -}}
- {name: TALLOW_CONTROLLERS, value: {{ include "tallow.addresses" (list . "controller") | quote }}}
- {name: TALLOW_CLUSTER_SECRET_FILE, value: /etc/tallow/cluster/secret}
{{- if .Values.tls.cluster }}
- {name: TALLOW_CLUSTER_TLS_CERT, value: /etc/tallow/cluster/tls.crt}
- {name: TALLOW_CLUSTER_TLS_KEY, value: /etc/tallow/cluster/tls.key}
- {name: TALLOW_CLUSTER_TLS_CA, value: /etc/tallow/cluster/ca.crt}
{{- end }}
{{- end }}

{{- define "tallow.clusterVolume" -}}
- name: cluster
  projected:
    sources:
      - secret: {name: {{ quote .Values.secret }}, items: [{key: cluster-secret, path: secret}]}
      {{- with .Values.tls.cluster }}
      - secret: {name: {{ quote . }}}
      {{- end }}
{{- end }}

{{/* This one takes a list: the root context, and the password's key in the Secret. */}}
{{- define "tallow.clientsEnv" -}}
- name: TALLOW_PASSWORD
  valueFrom:
    secretKeyRef: {name: {{ quote (first .).Values.secret }}, key: {{ last . }}}
{{- if (first .).Values.tls.clients }}
- {name: TALLOW_TLS_CERT, value: /etc/tallow/clients/tls.crt}
- {name: TALLOW_TLS_KEY, value: /etc/tallow/clients/tls.key}
- {name: TALLOW_TLS_CA, value: /etc/tallow/clients/ca.crt}
{{- end }}
{{- end }}

{{- define "tallow.clientsVolume" -}}
- name: clients
  {{- if .Values.tls.clients }}
  secret: {secretName: {{ quote .Values.tls.clients }}}
  {{- else }}
  emptyDir: {}
  {{- end }}
{{- end }}
