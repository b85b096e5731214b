# Makes and formats the volume of one founder of a new cell. See README.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-REPLICA, namespace: bastion}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 8Gi}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: found-REPLICA, namespace: bastion}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      nodeSelector: {topology.kubernetes.io/zone: ZONE} # the volume stays there
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: init
          image: BASTION_IMAGE
          args: [init, --config, /etc/bastion/replica.yaml, --name, REPLICA]
          volumeMounts:
            - {name: data, mountPath: /var/lib/bastion}
            - {name: config, mountPath: /etc/bastion}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-REPLICA}}
        - {name: config, configMap: {name: replica}}
