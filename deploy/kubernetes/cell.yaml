# A cell of three replicas, in the namespace "bastion". README.md says what must come first.
apiVersion: v1
kind: Service
metadata: {name: replicas, namespace: bastion}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # replicas must find each other to become ready
  selector: {app: bastion-replica}
  ports: [{name: bastion, port: 7400}, {name: https, port: 7410}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: replicas, namespace: bastion}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: bastion-replica}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: r, namespace: bastion}
spec:
  serviceName: replicas
  replicas: 3 # scaling this changes no cell's members: see 'bastion member'
  podManagementPolicy: Parallel # none is ready alone
  updateStrategy: {type: OnDelete} # a rollout heeds no disruption budget, and would delete a pod while another is down
  selector: {matchLabels: {app: bastion-replica}}
  template:
    metadata: {labels: {app: bastion-replica}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # BASTION_* variables are settings
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: bastion-replica}}}
      containers:
        - name: replica
          image: BASTION_IMAGE
          # Never 'init' here, or in an init container: a replica that lost its volume would found a second cell.
          args: [serve, --config, /etc/bastion/replica.yaml]
          env:
            - {name: BASTION_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: BASTION_CERTS, value: /etc/certs/$(BASTION_NAME)}
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7410, path: /readyz}, periodSeconds: 2}
          resources: {requests: {cpu: 2}, limits: {memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/bastion}
            - {name: witness, mountPath: /run/bastion}
            - {name: config, mountPath: /etc/bastion}
            - {name: r-0, mountPath: /etc/certs/r-0}
            - {name: r-1, mountPath: /etc/certs/r-1}
            - {name: r-2, mountPath: /etc/certs/r-2}
      volumes:
        - {name: witness, emptyDir: {medium: Memory}} # it outlives the container, and not the machine
        - {name: config, configMap: {name: replica}}
        - {name: r-0, secret: {secretName: r-0, defaultMode: 0440}}
        - {name: r-1, secret: {secretName: r-1, defaultMode: 0440}}
        - {name: r-2, secret: {secretName: r-2, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 8Gi}}
