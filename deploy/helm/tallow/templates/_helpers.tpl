{{/* Each of these takes a list: the root context, and "controller", "node", "gateway" or "init". */}}

{{- define "tallow.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "tallow.labels" -}}
app.kubernetes.io/name: tallow
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tallow.metadata" -}}
name: {{ include "tallow.name" . }}
labels: {{- include "tallow.labels" . | nindent 2 }}
{{- end }}

{{- define "tallow.domain" -}}
{{ include "tallow.name" . }}.{{ (first .).Release.Namespace }}.svc.{{ (first .).Values.clusterDomain }}
{{- end }}

{{/* The addresses of all controllers, or of as many nodes as there are copies. They don't change as the cluster grows. */}}
{{- define "tallow.addresses" -}}
{{- $values := (first .).Values }}
{{- $isNode := eq (last .) "node" }}
{{- range $i := until (int (ternary $values.copies $values.controller.replicas $isNode)) }}
{{- if $i }},{{ end }}{{ include "tallow.name" $ }}-{{ $i }}.{{ include "tallow.domain" $ }}:{{ ternary 6400 7000 $isNode }}
{{- end }}
{{- end }}

{{/* What every pod has. */}}
{{- define "tallow.pod" -}}
automountServiceAccountToken: false
{{- /* Service links would set variables that begin with TALLOW_. */}}
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tallow.container" -}}
name: {{ last . }}
image: {{ required "set image to the one that you built from the Dockerfile" (first .).Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Spreads pods evenly over machines, and over zones as far as there are any. */}}
{{- define "tallow.placement" -}}
{{- $own := get (first .).Values (last .) -}}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tallow.labels" . | nindent 8 }}
  - topologyKey: kubernetes.io/hostname
    maxSkew: 1
    nodeTaintsPolicy: Honor
    {{- if eq (last .) "gateway" }}
    whenUnsatisfiable: ScheduleAnyway
    {{- else }}
    whenUnsatisfiable: DoNotSchedule
    minDomains: {{ ternary (first .).Values.copies $own.replicas (eq (last .) "node") }}
    {{- end }}
    labelSelector:
      matchLabels: {{- include "tallow.labels" . | nindent 8 }}
{{- end }}

{{- define "tallow.ownEnv" -}}
{{- range $name, $value := (get (first .).Values (last .)).env }}
- {name: {{ quote $name }}, value: {{ kindIs "float64" $value | ternary (int64 $value) $value | quote }}}
{{- end }}
{{- end }}
